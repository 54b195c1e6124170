# Withdrawn: a pair that only a late event refutes is `possible`

**Found by** a tester of the fixes, at ccd68905.

**How it showed.** One state ended 8 ms before another began, as offsets of 1 ms showed. The heartbeat before had a wider offset, and the closing event was saved 8 s late.
The cluster reported a `possible` violation. Neither `check` on its export nor 29ccf4dc did, since that waited for the closing event without limit. [A match now has a deadline](violation-withheld.md).

**From 10 s on it is a limit.** There are two executions. In both, b takes channel 1 at 1.000 s. a is on channel 1, and its newest saved event is a heartbeat read at 0.988 s, with an offset of -60 to +20 ms. Nothing more comes from a for 10 s.

| | The heartbeat's true time | a leaves the channel | Needed at 10 s |
|---|---|---|---|
| a is idle | 1.048 s | Later | A violation. It is true, and among saved intervals. |
| a's next request is delayed | 0.988 s | At 0.992 s | None |

The monitor has the same evidence in both. `possible` says that this evidence allows an overlap, which is true of both, and the pair is never `proven`. To publish `uncertain` and judge it again, as for a relay, would withhold the first execution's violation until `max_silence`.

`TestAClosingEventRefutesAPairUntilThatIsDue` plays both. A second tester agreed.

**From 5 to 10 s it is open.** The whole was first called a limit, but the reported event came at 8 s, before any answer was due. A test showed it.

**The only fix in sight.** Let a refutable match wait about 8 s. Each true violation whose sender goes quiet on coarse bounds would then have under 2 s of slack, which a failover or a backlog uses up.

**Tried.** With a wait of 8.5 s the pair is refuted. But `TestASavedViolationIsReportedInTime` then had true violations after 9.1 and 9.2 s, with no fault at all. A late true violation is worse than this `possible` one, so it was not kept.

**Second opinion on 5 to 10 s.** It is no limit. The two executions differ at 8 s, and no answer is due before 10. A failover would have to be allowed for, which moves the boundary forward by its length, but nothing shows that to be 5 s.
The wait is a choice between this `possible` and late true violations. To end the issue, the promise would have to say that test 4, like certainty, reads only what is saved within those 5 s.

## In the new judge

It waits the same 5 s, and both tests are now in `core/clock`. The case for a limit, which has had no second reader:

A verdict is decided in the log, and read later. What lies between is not known when it is decided: a leader may die just then, or a shard's copies lag. So take any monitor, and the moment T, before 10 s, after which it no longer waits. Let the two executions above run alike until T.

| | Just after T | Needed |
|---|---|---|
| a is idle, and the violation true | The cluster stalls for the rest of the 10 s | To have published by T |
| a's request is delayed | The closing event is saved | To have waited |

No T serves both, so every monitor has such a window, and only its width is a choice. This does not show that 5 s is the best width. A failover alone takes under a second, but P3 also holds through a backlog. The row stays until that is agreed, or the contract says that test 4 reads what is saved within 5 s.

**Second opinion on that case.** The two executions are alike until T, and need different answers. But the first needs its answer by T only if P3 holds through a stall that lasts from T to 10 s.
So it shows a limit as wide as the longest such stall, and nothing shows that to be 5 s. The row should stay.

## Withdrawn by the contract

Both opinions end the issue if the contract says that test 4 reads only what is saved in time. SPEC.md, section 12, does: **"No violation waits for a later measurement of a clock."** Nobody had applied that sentence here.

The pair is `possible` because the bounds of a's newest event let it lie after b's start. a's closing event comes later still. So it can refute the pair only with bounds that put a's clock further ahead than those did, and that is a later measurement.
By the contract the judge need not wait for it at all. It waits 5 s, since it is waiting for a proof anyway. P2 holds: the cited intervals are saved, causally consistent, and overlap within epsilon.

The promises said that a pair is reported "exactly if it passes the four tests", and now say on which evidence. The test keeps its story, as `TestAClosingEventThatIsSavedAfterTheWaitLeavesAPairPossible`.

**A second reader upholds it,** and had written none of this. I looked for a closing event that refutes the pair with no new bounds. There is none: under the same `offset` a later reading only moves the end later, and a chain from the closing event passes the newest saved one too, which fails test 3 already.
So every such refutation is a later measurement. Section 2 says the rest outright: an open interval's tests "treat that event as its closing event", and the monitor waits for more only "if they fail". The two earlier readers asked whether the wait is a limit, which it need not be.
