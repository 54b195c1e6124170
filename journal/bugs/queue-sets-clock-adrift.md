# A queue on a new connection makes a good clock `skew`, and hides its violations

**Open.** A fix was made and undone.

**Found by** independent tests under load. One with power cuts on real machines had 3,664 violations in `skew`, while its load machine ran up to 0.7 s late. One on starved cores had two. Neither run's data was kept.

**Tracing.** Three real runs on two cores did not repeat it. They had up to 320 senders, busy loops, all nodes killed, and in one the senders stopped for up to 0.7 s at a time. All 521,855 true violations were reported, beside 1,686 s of `skew` summed over the pairs.
In the events that were exported, all of that was doubt, which hides nothing: a late frame, with no shared bounds or with ones too wide to search. Another run's events had estimates that were 25 ms out.

So the simulated world got paths of the kind `queues`. A new connection is slow in one direction by up to 1 s, for up to 12 s. A first version found nothing, since it let the sender keep its last quick reply, and its queues drained gently. With a greeting on each new connection, and failovers that end a queue at once, good clocks hid violations.
That this is also what the two real runs met is likely, and is not shown.

**Cause.** A new connection's estimate is the middle of its quickest trips, so it is out by half of the queue. Events were dated by it. When it came or went, dates fell back by over 125 ms, and the clock was *adrift*, which is `skew` against all. That span was misdated too, so some of the hidden violations lay in `clear` time.

**The fix that was undone.** If a clock's record was near the cluster's time, an estimate within wide bounds dated it at most 62 ms from that record.

| 100 stories, with 23,816 true violations | No fault: in `clear` time | Hidden | Good time `uncertain` | Faulty clocks: in `clear` time | Hidden in good time |
|---|---|---|---|---|---|
| **Today** | 8 | 0.28% | 3.2% | 9 | 4.4% |
| That fix | 0 | 0 | 5.6% | 0 | 4.1% |
| No wide estimate until it has stood for 16 round trips | 1 | under 0.01% | 6.5% | 2 | 2.2% |
| Both | 0 | 0 | 6.5% | 1 | 2.2% |

```sh
go test ./internal/judge/core/clock -v -run 'TestNothingIsFalse/pair/.*queues' -story 2000 -stories 100
```

**What lost.**

- Withholding young estimates hides less beside faulty clocks. But a clock then stays at its first guess for seconds, which lost a violation where the nodes were 260 ms out.
- Limiting every wide frame's date, estimated or not, made a clock depend on how its frames were cut.
- Calling a frame late only if its way out was slow took the doubt from 3.4% to 2.1%, and lost nothing in these stories. It hides no violation either way, and would miss a clock that was slewed forward by just as much as its frames were delayed.

**What it broke.** Labels are not stored. They are worked out again whenever a page is read back, so the sixth release's frames got new dates, while the checkpoint still held the old ones. We knew that, and took it for a small cost.
An independent test upgraded one shard with paths that were 400 ms slower in one direction. In 3 of 6 runs every replica hung for good. The other three each missed a true violation in `clear` time, and two repeated one. Three runs without the fix passed.

**A fix must keep the dates of frames that an earlier release labelled.** So the new way of dating has to begin at a point that the log or a page's memo records, as in [the same mistake elsewhere](old-frames-get-new-dates.md).

**Test.** `TestQueuesOnNewConnectionsHideNoViolationOfGoodClocks` is expected to fail.
