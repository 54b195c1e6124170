# Eight violations counted as missed at the start of one run (not reproduced)

Between machines, `skewmon bench --cluster A,B,C --ramp --warmup 10s` once counted 8 missed violations beside 2.3 million alarms,
with nothing wrong or uncertain. That run alone began about 2 s after three fresh nodes, which took 2.5 s to form their cluster.
It said "behind 5055 ms" at 5 s and "8 missed" at 10 s, and missed no more, also through three later faults. A verdict is awaited
for 10 s, so all eight began in about the first half second of the load, and the oldest with its first changes.
Neither their details nor the cluster's verdicts were kept. **The cause is unknown, and a fault in the product is not excluded.**

## What was tried

All runs had three fresh nodes on one busy machine, and used `--cluster`. An offset is a shift of the bench's wall time
against the nodes', as between machines, made in a trial build by adding to `epochUnix` in the towers' package.

| Runs at once | Towers | Start after | Varied | Runs with misses |
|---|---|---|---|---|
| 6 | 30 | 0 to 4 s | `--ramp`, `--network`, `--delay 2ms` | 0 |
| 4 | 600, at `--rate 200` | 2 s | `--network`; offsets of 0, 22, -22 and -200 ms | 0 |
| 12 | 30, at `--rate 200` | 2 s | `--network`; offsets of 0, 22 and -22 ms; delays of 2 to 300 ms, or `--channels 2` | 7 |
| 4 | 30, at `--rate 200` | 2 s | the three settings that had misses at 22 ms | 0 |

Twelve clusters overloaded their six cores. In the five of those runs that were examined the median delay was 8 to 10 s, unlike
in the run between machines. In four of them 16 misses were looked up, and each was cited in the cluster's log, which points
to lateness. The fifth's log could not be read in time.

## What seems not to be the cause

- A subscriber that connects after the load began. The bench waits until the cluster has shards, and starts its towers
  only when every subscriber has had its first line. This is from reading the code.
- A start while the cluster forms, or an offset, by itself: 19 runs missed nothing. They are too few to exclude a rare race.

Five later runs of 100 towers began 0.1 to 2 s after nodes that were 22 ms fast. They missed none of 1,891 violations.
Seven more, of 30 towers under `--network`, began with the cluster, whose nodes took each other for other machines and were 22 ms slow, or 22 or 200 ms fast. They missed none of 13,521.

## One lead

With `--cluster`, the referee learns the cluster's offset from unfolded violations (`referee/labels.go`), and takes it to be 0
until the first. An uncertain span or a fold that comes before that is misplaced by the whole offset. If that is over 5 ms,
the violations in it can count as missed and not as uncertain, and uncertain time in the warm-up is not reported. That would fit
every symptom. But in the four runs with 600 towers the first verdict was an unfolded violation. The remedy would be to hold
such spans until the offset is known, with care for a run that has only folds. It is now made, with a wait of at most 3 s: see `TestASpanBeforeTheFirstViolationIsPlacedByIt`.

The flaw itself is real. In the scene of `TestSpansAreReadOnARemoteClustersOwnTime`, with an offset of 22 ms, a correct span after
the first violation gives 0 missed and 1 uncertain. One before it gives 1 missed, 0 wrong and 0 uncertain.

If it happens again, keep the `--json` result, which names the first missed pairs and their seqs, and the output of
`skewmon watch --status all --no-follow` for those towers.

## Again, on nine nodes

Two of three runs of `scale` on nine nodes and seven load machines, at 71eb758d with d644cedb, each missed one violation. Both were between two towers' **first states,** seq 1 of each, in the first instant of the load, and in no uncertain span.
Neither pair was on the first load machine, by which the others steer their clocks. The runs of earlier builds that kept up missed none. The clusters' verdicts were not kept.

A first event has received nothing, so no walk or question can have refuted them. Ten short runs on one machine, with 8 to 16 channels and so some hundreds of such pairs, missed none:
on one and three shards, with delays of up to 100 ms, and with three load processes. **The cause is still unknown.** The next run between machines should use `--channels 16 --rate 200`, and keep the nodes' folders.
