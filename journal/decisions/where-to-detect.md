# Where to detect

Every replica runs the detector, which spends its CPU three times. The other way is to detect on the leader and commit the verdicts.
That was built as [a patch](../../experiments/leader-detect/README.md), after the first had been chosen.

## How the leader-only side works

Followers save and index frames, and never call `Detector.Step`. After each entry the leader proposes the verdicts that it found, each with
its number, and every replica publishes a number once, when it is committed. Every 100 ms the leader also commits its cursors. A new leader
restores them and replays the entries since. The detector is deterministic, so it finds the same verdicts under the same numbers, and drops
those already committed.

## Figures

Three nodes of two cores, with 200 towers and 400,000 intervals/s, **a third of the profiles' load**. The cores were shared with other work,
at a load average of 45 to 115, so the delays are mostly noise; the generator's lag shows how much. The two sides alternated. These are all
five runs of each, in order: 10 s long, or 24 s for `failover`. The first three are on commit `0df90c3`, and the last two on `96c4ed1`.

| Profile | Detects on | p50 ms | p99 ms | Worst ms | The generator's own p99 lag, ms | Bytes an interval |
|---|---|---|---|---|---|---|
| `tidewell` | every replica | 20 / 39 / 887 / 33 / 21 | 52 / 1511 / 2025 / 204 / 124 | 80 / 1970 / 2310 / 302 / 157 | 14 / 34 / 1682 / 66 / 22 | 16 / 19 / 26 / 18 / 17 |
| `tidewell` | the leader | 24 / 45 / 156 / 442 / 21 | 95 / 135 / 1037 / 1634 / 63 | 147 / 212 / 1188 / 1861 / 99 | 12 / 26 / 659 / 1290 / 20 | 24 / 30 / 31 / 38 / 25 |
| `uneven` | every replica | 10 / 11 / 21 / 20 / 14 | 30 / 54 / 61 / 53 / 46 | 50 / 100 / 165 / 89 / 86 | 2 / 14 / 55 / 31 / 28 | 16 / 14 / 16 / 14 / 16 |
| `uneven` | the leader | 11 / 27 / 36 / 24 / 22 | 40 / 84 / 82 / 83 / 72 | 75 / 126 / 260 / 201 / 243 | 3 / 19 / 64 / 64 / 56 | 20 / 18 / 16 / 16 / 16 |
| `failover` | every replica | 124 / 12 / 26 / 28 / 11 | 2632 / 98 / 635 / 331 / 231 | 3322 / 168 / 835 / 538 / 375 | 117 / 5 / 37 / 22 / 6 | 17 / 15 / 16 / 16 / 15 |
| `failover` | the leader | 9593 / 43 / 31 / 55 / 51 | 10871 / 358 / 340 / 482 / 303 | 11182 / 513 / 479 / 573 / 542 | 168 / 122 / 20 / 285 / 143 | 22 / 25 / 28 / 30 / 30 |

| Median of five | Cores, all three nodes: every replica | The leader | Cores, busiest node: every replica | The leader |
|---|---|---|---|---|
| `tidewell` | 1.75 | 1.72 | 0.64 | 0.74 |
| `uneven` | 1.98 | 1.65 | 0.73 | 0.65 |
| `failover` | 1.89 | 1.49 | 0.67 | 0.56 |

No run gave a wrong or repeated verdict, and the patch went through 15 kills and freezes of a leader. Three runs would not count as benchmarks.
The patch's first `failover` fell 10 s behind and stayed there, so 392,244 violations were overdue. In one `tidewell` of each side the
generator stalled for over a second, and verdicts were folded.

### At full load

The same two programs, at `96c4ed1`, ran alternately on an otherwise idle virtual machine of a contended host, with 600 towers and 1.2M intervals/s. Runs lasted 8 s, or 18 s for `failover`.

| Profile | Every replica | The leader |
|---|---|---|
| `tidewell`, p99 ms | 3,338 / 48 / 35 | 144 / 91 / 109 |
| `tidewell`, bytes an interval | 16.4 / 12.5 / 13.4 | 20.5 / 20.5 / 19.6 |
| `uneven`, p99 ms | 48 / 68 / 46 | 61 / 81 / 56 |
| `failover`, worst ms | 1,933 / 1,497 / 1,445 | 416 / 521 / 397 |

The leader-only side was twice as slow on the main job in two runs of three, and clearly better on `failover`. That was not expected. The likely reason is that a
returning node had little to catch up on, since clients then went back to a node that was still behind. With that fault mended, detection on every replica gave
220, 305 and 215 ms on the same kind of machine, at `5942c84`.

## What can be concluded

- **The saving is small.** It was 2% to 21% of the cluster's CPU, where up to two thirds of the detector's share had been hoped for. Followers
  still decode and label every frame, since that is how a frame is accepted and indexed, and they now decode verdicts too.
- **It does not relieve the leader,** whose applying limits a shard. It would pay only on nodes that hold several shards and have no core to spare.
- **Verdicts are written twice.** With `tidewell`'s many alarms, an interval took 24 to 38 bytes against 16 to 26.
- **It was slower in all five pairs of `uneven`,** by 10 to 31 ms at p99, as a second commit would suggest. But its generator also lagged
  more in each. `tidewell` and `failover` are too noisy to rank.

So detection stays on every replica. It is also the simpler of the two, as the next list shows.

## What the patch leaves out

- A change of rules between the last committed cursors and a change of leader. The replay does not apply it.
- Expiry and `max_silence`. Both depend on the cursors, which followers lack, so replicas would expire and seal differently. The leader would have to commit those decisions.
- Status, the page's predicates, admission under overload, and the wait for relays across shards, on any node but the leader. Only one shard was run.
- A read without `follow` does not wait for verdicts that are found and not yet committed.
- Tuning. Cursors are committed whole, and each batch spells out its predicates' names. Both inflate the bytes above.
- Tests. It has been checked only by the benchmark's referee, and the repository's tests were not adapted to it.

## A third or two thirds on each replica

Unlike detection on the leader, this relieves every node. [A crude patch](../../experiments/thirds/README.md) gives each replica the pairs of a third or two thirds of the towers.
Each still saves, decodes and labels every event. Subscribers read from all three nodes, and take a pair's verdicts from its first owner.

The patch also gives verdicts out without a second replica's agreement or a commit. To tell that gain apart, one variant does so while every replica judges everything.

**The host was overloaded, and the benchmark rejected most of these runs because its own load ran late.** They are all the runs on 12 cores of one machine, with three nodes of two,
in random order and 6 or 7 s long. None had a missed, wrong or uncertain verdict.

| Load | Each judges | p50 ms | p99 ms | The generator's own p99 lag, ms | Cores a node | Flush, ms |
|---|---|---|---|---|---|---|
| `tidewell --network` | All, as the product does | 55 / 66 / 57 | 172 / 227 / 143 | 13 / 130 / 5 | 1.39 / 1.34 / 1.34 | 20 to 40 |
| | All, uncommitted | 41 / 49 / 50 | 72 / 87 / 183 | 7 / 27 / 6 | 1.30 / 1.44 / 1.40 | 20 to 40 |
| | Two thirds | 34 / 49 / 45 | 76 / 86 / 85 | 32 / 18 / 29 | 1.44 / 1.43 / 1.46 | 15 to 30 |
| | A third | 34 / 39 / 43 | 68 / 84 / 160 | 16 / 30 / 108 | 1.36 / 1.49 / 1.34 | 10 to 20 |
| `peak`, 1,800 towers | All, as the product does | 115 / 160 / 152 | 338 / 716 / 462 | 122 / 417 / 372 | 1.35 / 1.45 / 1.36 | 40 |
| | All, uncommitted | 85 / 220 / 99 | 422 / 607 / 335 | 183 / 587 / 152 | 1.30 / 1.33 / 1.36 | 40 |
| | Two thirds | 241 / 66 / 61 | 973 / 279 / 280 | 806 / 160 / 202 | 1.28 / 1.34 / 1.30 | 30 to 40 |
| | A third | 108 / 60 / 48 | 554 / 406 / 144 | 526 / 325 / 107 | 1.27 / 1.31 / 1.25 | 20 to 40 |

On a machine of 32 cores, whose host was busier still, only 8 of 24 runs with 2,000 or 2,600 towers ended in their time, and one was valid: **a third held 4M a second at a p99 of 69 ms, on 1.04 cores and 620 MB.**
The product beside it fell 1.5 s behind on 1.60 cores, with its load 119 ms late. On a quiet host it needs 1.4 to 1.5 for that load. The other six runs fell over 10 s behind.
Two of those, both with the patch on, counted 1 and 17,585 violations as missed. The referee waits only 10 s, so they were probably late, but we did not check.

- **At the model load, about half of the gain comes from giving up the commit.** The medians of p50 are 57, 49, 45 and 39 ms, and the means 59, 47, 43 and 39. Delivery fell from 7 to 9 ms to 1 or less.
  Judging less saves no CPU there, since the pacer spends it on shorter flushes.
- **At the peak a third may save a quarter of a node,** by that one run. [The profile](../measurements/peak-memory.md) allows less: the screen and the turns are 24% of a node, and two thirds of that is 16%. Neither reaches 10M a second.

| What it would cost | A third | Two thirds |
|---|---|---|
| A replica that judges wrongly | Nothing notices, and its false alarm goes out | The other owner notices, but no third breaks the tie |
| A node dies | A third of the pairs have no verdicts until another node has their state and has caught up. Only the dead node's checkpoint has that state, so it would have to be copied all the time. | The other owner is warm. Two thirds of the pairs then have one judge, and must wait or go unchecked. |
| Spare room for that | Each survivor judges half as much again | None, unless the check is to be restored |
| A slow node | Delays its third | Delays two thirds, if both owners must agree. Today the quicker two of three decide. |
| Cursors, checkpoints, expiry and budgets | Replicas no longer have one state, so the order of verdicts and each decision to expire must be committed | The same |

So every replica still judges everything. A third gains perhaps 10 ms and a fifth more load, and gives up the check against false alarms.
