# Closing each frame with a measurement

On a slow network a frame that is 0.5 ms late [may hide a freeze](../bugs/short-freeze.md), and waits for a fresh measurement. Replies went with every second flush, and counted only from the next frame's start.
At the full load with `--network`, that wait was 86 of the 146 ms at p99.

## What a freeze puts in doubt

Not the bounds. A steady clock can only fall, and a frame's low end is taken after its last event, so a proof by bounds holds under any freeze. Only the high end is stale, and only it can show that a clock is slow.
What is at stake is thus skew: whether that time should be `uncertain`. Even a sound proof must wait, since a predicate's verdicts are in order, and it would close the time before it.

So an event needs one thing, a reply that left after it. No wait can be shorter than that reply's trip and the trip back: 2.5 ms at the median here, and 6 at p99.

## The design

- A batch names its newest reply. If that shows no fall against the frame's high end, the node saves `checked`: the reading up to which events surely came before the reply left.
  It is a reading, not a distance from the frame's end, so that it also releases earlier frames, and means the same however an export is framed.
- The judge releases late events up to it. A later measurement may then count for only the rest of a frame, so the frame's clock is split there. Without that, `check` doubted events that the cluster had judged.
- A connection with many coarse frames gets a reply at each flush, and flushes when it arrives. A reply that is sent ahead of the client's timer must lead by its slowest trip, and one that misses costs a whole interval.

Our first idea was to check events up to the *quickest* trip before the reply left. That is wrong: a reply that sits out a freeze in a queue shows nothing of it, and only this batch's own trip covers that.

The simulation then found a machine that wakes, runs, and gets its packets some milliseconds later. A reply that is delayed by as much as the freeze hides it. That is so for any measurement,
but an acknowledgement at least follows a frame that got out. So only frames that are under epsilon late are released this way, by a reply that is under epsilon late. Longer stalls wait as before.

## Figures

All are in ms, with `--network` and the [trace](../../experiments/latency-trace), on a busy machine. No verdict was missed, wrong or uncertain. *Later* is the part of p99 that is spent waiting for a later run of the judge, for any reason.

| 60 towers, flushing every 5 ms, for 3 s | p50 | p99 | Later |
|---|---|---|---|
| No closing measurements or [probes on demand](probes-on-demand.md) | 30, 28, 29 | 78, 59, 63 | 27, 34, 28 |
| Only probes on demand | 19 | 79* | 6 |
| Only closing measurements, with cues | 27 | 54 | 17 |
| Both, without cues | 19 | 28 | 9 |
| **Both, with cues** | 19, 19, 18 | 29, 47*, 25 | 4, 3, 10 |
| Nothing held, which is unsafe | 18 | 26 | 4 |

\* Commits stalled.

So few connections can be answered after every batch anyway, which leaves cues little to gain. The full load shows them:

| 600 towers | Interval | p50 | p99 | Later |
|---|---|---|---|---|
| Closing measurements without cues | 20 to 40 | 74 | 136 | 74 |
| With cues | Mostly 30 | 62 | 100 | 32 |
| With cues, once nodes [took turns](taking-turns.md) | 20 | 41, 61 | 60, 170 | 13, 15 |
| The same with nothing held | 20 | 86 | 164 | 8 |

The nodes were near their limit in all of these. Five more runs with cues fell behind, with a p99 of 0.2 to 2.9 s. Two of those were at the pacer's own interval, which two runs without cues survived.
The pacer did not count a cue as work then, but that was [not the main cause](../measurements/falling-behind.md). A fixed 10 ms fell behind with or without cues.

A cue costs a node 12 µs, nearly all in the kernel. That is 0.12 cores for 200 connections at 20 ms, of which regular replies had taken half. It would be 0.5 at 5 ms. Fine paths get no cues, and their frames no `checked`.

## Tests

Three seeded simulations cover the node's rule, the judge's, and both with the detector and `check`. We broke the rules in five ways, and each was caught, though a release that was only 5 ms too generous was not. They also found two older faults:
[a freeze that a reply shows in part](../bugs/half-shown-freeze.md), and [one that is shorter than a round trip](../bugs/freeze-taken-for-delay.md).
On a real cluster with nine towers on simulated paths, `check` on the export gave the same 12,854 violations with the same certainty.

An independent test ran three nodes on two busy cores, with round trips of about 0.5 and 4 ms. Senders of this Go SDK, the last release's and Python froze 364 times, for 1 to 500 ms, in one run through three node kills.
Nothing false was proven, and `check` agreed with the cluster. Skew went unseen only in part of the freezes of up to 14 ms on the slow path, and in those that we read the pair's bounds were about as wide.
Good clocks were doubted for up to 150 ms before a close, when their last frames were over epsilon late. A [pause together with the node](../bugs/pause-taken-for-a-slow-clock.md) showed older faults.

## On a real network

[Between machines](../measurements/between-machines.md#frames-that-wait-for-a-measurement), 2 to 7% of frames were not released by their closing measurement, and those set the p99. Neither change below loosens the rule.

**A quick reply looks like a short freeze.** The node then checks nothing, and the next frame's bounds are counted back. The SDK already ends each flush with a heartbeat. After such a cue it now gives that a frame of its own,
which rests on the quick reply, and goes in the same batch. So the judge learns what it did before, a flush sooner.

| Option, replayed on three recorded runs | Frames left unchecked by a quick reply, % |
|---|---|
| Before | 3.8, 2.7, 1.2 |
| The floor is the best of a sliding 250 ms, and does not fall back to the newest reply | 1.7, 1.1, 0.3 |
| The node compares with the lowest bound of the last second, plus drift, which loosens the rule | 0.8, 0.5, 0.2 |
| **The heartbeat's frame** | None, for that many more frames |

**A frame that is over epsilon late waited for its acknowledgement.** That follows the commit, often misses the next cue, and counts only from the frame after: two or three flushes. But all that it proves is that a reply left after the frame had come.
The node knows as much of the next closing measurement. If that passes its usual test, the node now raises `acked` itself. The oracle found no wrong verdict in 400 weathers of each climate.

An independent test ran three nodes for 45 s, with all killed for 4 s. Six senders, half with ddd3f41's SDK, froze or stepped by 2 to 66 ms on slow paths with jitter and cuts. No bounds misordered any of 218,000 events, and none of 1,120 proofs was false.
The largest skew in `clear` time was 8.7 ms, against 8.4 ms before these changes. Stopping the nodes' clocks showed [an older fault](../bugs/node-clock-stops.md).
Seed 70310 of `TestNothingAfterACuedSendersFreezeIsJudgedLiveOrInAnExport` fails, also without the raised `acked`. The bounds after its freeze show only 4.9 ms of a skew of 7.5 ms.
No judge could do better. There a clock that is 4.1 ms slow freezes for 3.5 ms before event 141. Let it freeze for 0.9 ms there and 2.6 ms after event 143, with the replies in between 2.6 ms quicker and the frames as much slower.
Readings, bounds and arrivals are the same, but the skew of those events is 4.9 ms, so `clear` is right and their violations are owed.
A second reader agreed, without replaying it: bounds that allow 4.9 ms are themselves the proof that such trips fit. So the test asks too much at that seed.

## Not built

| Idea | Why not |
|---|---|
| Do not wait if no freeze that the frame allows could make the pair skewed | This is the way past the round trip. In a model of the benchmark's paths and clocks, a pair has a late frame in 47% of flushes, and one that could matter in 0.7%. But what may be judged is kept for each process, and every join relies on that. |
| The same, against the fastest clock of the shard | It leaves 2.2%, which still reaches p99. It also depends on the order of other processes' frames, so `check` could differ, and a partner that has yet to report could be faster. |
| Answer only late frames, at once, and let the next flush close them | It needs a quarter of the replies, and costs a whole interval, or two if the reply misses the flush. It could pay at intervals near 5 ms on busy nodes. |
| [Have a late frame's sender flush again](flushing-in-step.md#between-machines) | It showed no gain when it was tried. |
| Let a cue that is over epsilon late check a frame | It would spare 0.2 to 3% of frames a flush between machines. But a machine that wakes gets its packets late, so such a reply shows least. |
| Closing measurements over HTTP | A sender's newest answer is from before nearly all of its request's events. Only a second request for each flush would close them. |
