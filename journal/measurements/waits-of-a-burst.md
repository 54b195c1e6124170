# Where a burst waits

`tidewell --network` had a p99 of about 80 ms, and its nodes seemed to have a third of their time to spare. We took the pacer to be too timid, and the stages of a burst to need overlapping. Both were mostly wrong.

Variants took turns every 600 ms within one run, by the [trace](../../experiments/latency-trace). A *usual p99* is that of the median spell, from one violation in seven. A whole run's is 5 to 10 ms higher.
Unless we say otherwise, two runs shared a quiet machine of 32 cores, and each node had two. A variant had six to eight spells, so differences under 5 ms show nothing, though the stages' means are steadier.
A variant that overloads the nodes spoils the spells after it. That lost eight runs, in which all variants were 0.2 s or more behind.

## Is the interval right?

| Flush, ms | Cores | p50 | p99 | |
|---|---|---|---|---|
| The pacer's, three runs | 1.38 to 1.53 | 57, 58, 60 | 80, 84, 87 | |
| 30, spells | 1.48 to 1.56 | 64, 65, 70 | 89, 92, 102 | |
| 20, spells | 1.59 | 48 | 69 | Alone on the machine. Beside another run it fell behind, and did not recover. |
| 15, spells | 1.71 | 60 | 105 | The same |
| 10, spells | 1.84 | 179 | 253 | Falling behind |

**A node of two cores is full at 1.75,** as parts of applying an entry are serial. So it had a sixth to spare, and 30 ms was right. The pacer did have [a fault](../decisions/pacer.md#a-mean-in-place-of-nineteen-windows-in-twenty) that kept it at 40.

A flush of 600 nearly empty frames costs each node 12 ms of CPU:

| Work | ms | Each |
|---|---|---|
| Adding and screening 600 frames | 4.3 | 7 µs |
| 200 cues | 2.8 | 14 to 18 µs, of which four fifths are the one `sendto` |
| Reading and measuring 200 batches | 1.7 | 9 µs |
| Links, log and ledger | 1.5 | |
| Scheduler, subscribers and the rest | 1.7 | |

At the full load and 30 ms, sockets, links, log and ledger are 22% of a node. The copies in the links are too small to find in a profile, so they were left.

## The stages

Means over the slowest 5% of violations, in ms. "After" has [regions](../decisions/regions.md) and a cheaper judge too.

| Stage | Before, at 30 ms | After, at 30 | After, at 20 | Floor |
|---|---|---|---|---|
| Until the flush that releases it, less the interval | 11.3 | 8.4 | 8.8 | 4: a slow round trip, for the [closing measurement](../decisions/closing-measurement.md) |
| Trip to the node | 1.7 | 1.7 | 1.8 | 1.7 |
| The rest of the burst | 6.5 | 4.1 | 4.4 | 0 |
| Probe, measuring and proposing | 6.8 | 4.0 | 5.1 | 1.7 |
| Commit | 6.6 | 3.8 | 4.7 | 1.8 |
| Queueing and judging | 8.5 | 6.1 | 5.8 | |
| A second replica, and the verdicts' commit | 11.8 | 5.9 | 5.8 | 1.8 |
| Delivery | 5.2 | 3.7 | 3.6 | 1 |
| Usual p99 | 92 | 69 | 61 | |

So p99 is the interval and about 40 ms, in eight parts of which none is large. With no CPU time at all, 12 would remain. **30 ms needs a flush of 10 on nodes that are half idle:** about a third of today's CPU time.

## What was tried

| Change | p50 and usual p99, without and with | Cores | Kept |
|---|---|---|---|
| Two spare threads at 30 ms too | 64, 92; 62, 78. On a busy machine 60, 71; 57, 78. | +0.06 | Yes |
| Time slices of 0.1 ms, at 30 ms | 62, 78; 59, 80. Probe, commits and delivery took 22.1 and 17.6. | +0.02 | Yes |
| The same at 20 ms | 48, 69; 48, 65. Later 42, 62; 42, 61. Over loopback nothing. | | |
| End the burst once 95% are heard, at 20 ms | 44, 71; 42, 61. At 60% of the load 42, 56; 38, 52. | None | Yes |
| The same at 30 ms | 70, 102; 66, 90. On fuller nodes the judge's queue takes the gain back. | | |
| Read the sockets every 300 µs, not 100 | 59, 84; 57, 79 | −0.02 | At 250 |
| Two bursts a node, half an interval apart, at 60% of the load | 42, 56; 43, 60. At the full load 60, 84; 83, 116, and with four 119, 162. | +0.15 | No |
| Longer slices for the judge's threads alone | 59, 80; 63, 86 | +0.02 | No |
| The judge's threads at idle priority, on a busy machine | 57, 78; 82, 179. Probes were quickest, but the judge fell behind. | | No |
| Workers call `sched_yield` between tasks | 62, 78; 62, 86 | +0.05 | No |
| No spare threads, and a worker parks on the network poller between tasks | 64, 92; 62, 87 | −0.02 | No |
| Cues from two goroutines | The burst took 3.4 and 3.0 ms | None | No |
| A probe with the cues, so that no regular one is under way when the burst ends | The probe took 4.1 and 3.6 ms, and in another run 3.8 and 4.3 | | No |
| No zeros ahead of the log's end | The two commits took 10.4 and 12.3 ms | −0.03 | No |

More and smaller bursts do overlap the stages: with four, gathering and judging took 5 ms in place of 12. But the cores are not idle between bursts, and each entry costs every node about 1 ms more.

## All together

b9f6c055 took turns with a copy that lacked the kept changes, the pacer's and regions. The host kept the machine's cores waiting for 50 to 230 s in each round of 43, and less as time went on.
That favours the later build of a pair, so **these runs settle nothing.** Nothing was missed, wrong or uncertain.

| ms | p50, without | With | p99, without | With |
|---|---|---|---|---|
| `--network --ramp` | 63, 86, 71 | 518, 73, 57 | 2,150, 205, 114 | 1,174, 151, 100 |
| Loopback | 67, 39, 28 | 32, 29, 21 | 144, 90, 50 | 56, 49, 39 |

## Not built

| Idea | Why not |
|---|---|
| No cue: flush by the timer, answer at once, and have the client confirm that answer while the node probes | No tail would be held, which should save 6 ms. A late probe makes any frame late, so all must confirm. By estimate that costs as much CPU as an interval 5 ms shorter. |
| Send only some cues | The cue is already the only reply. Which frame will be late is not known beforehand, and one without a cue waits two more flushes. |
| Many cues in one call, by `io_uring` | Entering the kernel takes well under 1 µs of the 11. |
| Have the leader check a follower's clock when the proposal arrives, in place of the probe | A batch needs [both references](../bugs/two-nodes-pause.md), and the leader's own would still wait. |
| Take a probe that left after the frame's last event, though before its arrival | That event's time is reckoned back from the arrival, by the very clock that is in doubt. |
