# Where to detect

Every replica runs the detector, which spends its CPU three times. The other way is to detect on the leader and commit the verdicts.
That was built as [a patch](../experiments/leader-detect/README.md), after the first had been chosen.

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
