# A node's pause of under a round trip gave false proofs

Pauses of 1 to 2 ms of a sender with its node gave [5 false proofs in 6,129](pause-taken-for-a-slow-clock.md#shorter-pauses). We listed that as a limit, since the pause looks like a slow packet.
It does, but that shows only that it cannot be *caught*. A proof can still allow for it, and the promise is about the worst case.

**Cause.** A node bounded each reference by its quickest recent probe, as if both clocks had run since. After a pause of d, its ceilings were too low, and others' floors on it too high, by d less one trip.
Only a pause of over a round trip contradicts a probe. Between the two, the error stayed until `max_drift` had covered it, which takes about a second for each millisecond.

## The fix

A batch already waits for a probe that left after it. A pause makes that probe look late on its way out. So its lateness against the quickest is now taken for a pause.

| Change | Why |
|---|---|
| Every ceiling is raised by that lateness, the node's own too | The pause may be longer by the quickest trip, but others' floors are low by one such trip already. One answer thus covers all references, and nothing waits longer. |
| A probe that lowers a ceiling does not lower it for earlier events, nor fully for 250 ms more | The peer may have paused, and its clients keep floors for that long. |
| A process's clock is found too fast by the ceilings before that raise | Our first form hid that check. A node that paused alone then misordered events in 16 of 140 runs. |
| Once one reference shows a pause, the others' ceilings begin anew | A slower answer may hide the same pause. |
| A second pause within 500 ms also renames the clock | It had only benched the reference, which left 1 run in 140 wrong. |

`TestNoPauseOfANodeMisordersEvents` pauses a node for 0.5 to 20 ms, with trips of 0.6 ms and jitter between nodes. These runs of 210 had two events in the wrong order:

| The node pauses | Before | After |
|---|---|---|
| With its sender | 100 | 0 |
| Alone | 32 | 0 |
| With its sender, and one node is far | 110 | 0 |
| With its sender, and answers are then slower by as much | 180, even at 20 ms | 0 |
| With its sender, twice | 136 | 0 |
| With its sender, while frames are resent | 87 | 0 |

## Cost

In the simulated network of virtual machines, a pair's bounds grew from 1.31 to about 1.4 times its least round trips. That test's limit went from 1.35 to 1.42, since the narrower bounds were unsound.

`bench --towers 20 --duration 5s` ran alternately on three shared cores. Its network ran 4 to 7 ms late at p99, which makes probes late, so these runs overstate the cost. Nothing was missed, wrong or uncertain.

| | Proven, % of alarms | Median width of bounds, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| `--network`, before | 20, 19, 17 | 3.9, 3.9, 4.0 | 46, 48, 54 | 104, 93, 102 |
| `--network`, after | 20, 17, 13 | 5.1, 5.4, 5.9 | 49, 56, 80 | 92, 124, 147 |
| Loopback, before | 30, 27 | 0.07 | 25, 26 | 58, 67 |
| Loopback, after | 25, 31 | 0.07 | 30, 24 | 77, 54 |

Nodes on one address allow for nothing, so the last two rows differ by noise. A late probe makes its whole burst look late, and so wait for a [closing measurement](../decisions/closing-measurement.md).

## Not built

| Idea | Why not |
|---|---|
| Bound each reference only by a probe that left after the batch | Batches would wait for the slower reference, and 250 ms for a dead one. Others' floors on the paused node would still be wrong. |
| Prove only what holds on two references | Two senders at one node would pay a round trip between nodes, and each of the judge's shortcuts uses the first bound alone. |
| Widen by the longest pause that the probes allow | That is a whole round trip, where the lateness is only its jitter. |
| Take the greater of the two allowances, not their sum | It gained 0.02 round trips. A resent frame's ceiling has an older allowance, and one run in 84 went wrong in a trial with it. |

## What is left

[Two nodes that pause together](two-nodes-pause.md) were mended next. At the full load, [both fixes cost](two-nodes-pause.md#what-it-costs) about 5 ms of p99. A path that becomes quicker just as a node pauses hides that much of the pause, since its probes read exactly as before. That is at most its earlier trip one way.
