# A slow clock proves nothing

Superseded by [epsilon proves only histories](epsilon-proves-only-histories.md).

**The problem.** A plain HTTP sender whose clock was always 200 ms slow gave a false `proven`. Two towers held one channel 100 ms apart, and the readings put them together.
Nothing was `uncertain`, since such a sender's events and arrivals are exactly those of a good clock behind a 200 ms path.

**The rule.** Each incarnation keeps L, the least time from a frame's last reading to its arrival (`track/lateness.go`). A proof by epsilon counts each start as L later.
The time stays `clear` or `violated` as before, and only the certainty changes. The leaving of a slow member of a pattern counts as later too.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Doubt the clock? | Make its predicates `uncertain`, or only withhold proofs | Withhold. Every distant sender would be `uncertain` for good. |
| The margin | Epsilon plus L; the greater of the two; or L less the partner's | Epsilon plus L. Two senders that are equally late may be one slow clock and one slow path. |
| Which events count? | All that are saved when the verdict is due, or those up to the start's frame | Up to its frame. Later ones would make certainty depend on the order of saving, and `check` on an export would differ. The cost falls on a process's first state, if that frame is late. |
| And within that frame? | Up to the start, or all of it | All. Otherwise a first batch that ends at the present is not live, or makes a good clock as slow as the batch is long. Certainty then turns on how one arrival is cut into frames, which is [mended](../bugs/first-batch-cut.md). |
| A restart | Keep L, or begin again | Begin again. The next incarnation may be on another machine. A copy on another shard gets L from the memo. |
| A jump | Keep L, or begin again | Begin again. At first one reading that was an hour ahead made L nothing for good. The oracle found that, as a proof that turned on batching. |
| It was measured before | Count L from the cluster's time, or from its last place | From that place. The first try lost every proof of a restarted sender while the nodes were an hour fast. |
| Reuse the best lead that `arrivals` keeps? | | No. It outlasts restarts, and has steps and known errors taken out of it. |
| Who is live? | A process with L of at most 1 s, or that is measured; one whose readings have passed its first arrival; one that keeps pace | The first. The second takes each nightly upload after the first for live, and the third each paced replay. Pace was added later, within a minute: see below. |
| In an `all` rule | The two clocks in question, or any member | Any member. Two clocks that are 1.5 s and 2 s slow proved a false overlap beside a live third. |

**Cost.** On loopback L is under 1 ms, so a plain sender's overlap must be that much longer to be proven. Measured clocks, and those with an `offset` that counts, pay nothing.

**Not mended.** The slow clock's true violations can still lie in `clear` time. `status` and the page name it, which is all that its events allow.

**Tests.** `TestASlowClockProvesNothing` for four kinds of predicate, `TestASlowClockProvesNothingAndIsNamed` on real nodes with three shards, and the oracle's `mayBeSlow`.
The oracle's first run under the new rule demanded a proof that was 0.35 ms past epsilon, from a sender that was 2.7 ms late.

## An independent test

**Senders that were all over 1 s late gave false proofs for good.** Clocks 1.6 and 1.8 s slow, posting every 20 ms, passed for histories. So would any plain senders under nodes that are 2 s fast, or behind a queue.
A history that is uploaded runs through its readings faster than they arrive. So a sender is now live too once two frames, 1 s apart, were equally late to within 0.1 s. That holds up to an L of a minute.

| Option | Why not |
|---|---|
| Raise the 1 s to a minute | A file of the last few seconds would lose its proofs. |
| Pace at any L | An old trace that is replayed at its own pace would lose them. |
| Allow only for the difference between the two L | It keeps a replay's proofs, but one slow path and one slow clock still give a false one. |

What is left is such senders' first second, and those over a minute late. Both are exactly a history that is replayed. In 21 s, `check` on the export had 8 false proofs of 216, all in that second.
`explain` names the slow clock, but its excerpt is too short to show the pace, and it says that the trace does not give the verdict.

**Failover and upgrade held.** Three shards ran the third release for 5 s, with 48 false proofs from four clocks that were 200 ms slow. After `kill -9`, the upgrade, and a `kill -9` of each node in turn, there were none in 168.
Good plain senders kept all 216 of their proofs.

**The checkers.** `test/blackbox` still demanded a proof for every lead of over epsilon, and failed on 2,074 of 54,844 pairs. The product was right. It now takes L from the exported arrivals, and agrees exactly on 54,426 pairs.
`verify` and the benchmark's referee go by true time and demand no proof, so they needed no change. The audit accepted a proof by epsilon alone, and now allows for L too.
It also called a proof wrong that went by a message one way and by epsilon the other.

**The oracle's `TurnsOnFraming`** also left out proofs of senders that give offsets or are not live, whatever arrived with them. It then needed a later event of the same arrival that made the difference, and has since [gone](../bugs/first-batch-cut.md).

## A check of the checkers

- `TestOneLiveMemberShowsThatSlowClocksSendNoHistory` had been given delays of two minutes, and then passed with its mechanism switched off: the live member's own state did not last that long. It now fails without it.
- `TestRecentHistoriesAreJudgedByEpsilonAlone` never sent a history, since its helper overwrote the arrivals.
- `test/blackbox` took L from the product's own arrivals, so a node that dated them late would have excused its lost proofs. Each must now lie between the event and its acknowledgement.
- The audit now accepts epsilon for one order beside bounds or a message for the other, as the specification does. It is stricter otherwise. Neither it nor the oracle forbids a false proof between senders that are live only by their pace.
