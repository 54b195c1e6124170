# Why did the shares of real and proven alarms fall?

The load generator is the cause, and is not yet mended. On a quiet machine, `bench --profile tidewell --network --ramp --warmup 8s` gave shares of 0.837 real and 0.478 proven at 9201efca.
At d407bb30 it gave 0.79 to 0.81, and 0.37 to 0.41, in three runs each. Over loopback they went from 0.888 and 0.735 to 0.870 and 0.70.

We took that for wider clock bounds, and suspected [cues](closing-measurement.md) and [probes on demand](probes-on-demand.md). But on 12 cores of a busy machine, d8805ff1 had the higher shares in every pair of 2 s runs.
Each cell has 9201efca first. Nothing was missed or wrong.

| Towers × rate | Real | Proven | Median bound, µs | Generator's lag at p99, ms | True violations, thousands |
|---|---|---|---|---|---|
| 150 × 2,000 | 0.906, 0.931 | 0.798, 0.847 | 64, 67 | 20, 0.1 | 47, 43 |
| 600 × 400 | 0.965, 0.979 | 0.925, 0.950 | 70, 82 | 1.8, 0.2 | 12, 10 |
| 600 × 2,000 | 0.746, 0.812 | 0.377, 0.541 | 209, 147 | 64, 2.7 | 334, 253 |
| 150 × 2,000, `--network` | 0.775, 0.835 | 0.354, 0.470 | 3,939, 3,457 | 2.1, 0.3 | 52, 43 |
| 600 × 400, `--network` | 0.889, 0.943 | 0.605, 0.765 | 5,787, 3,799 | 6.2, 1.8 | 20, 14 |
| The same again | 0.895, 0.947 | 0.620, 0.773 | 9,335, 3,607 | 7.9, 2.0 | 19, 13 |
| 600 × 2,000, `--network` | 0.694, 0.767 | 0.201, 0.311 | 4,587, 3,819 | 72, 3.7 | 412, 317 |

So the shares alone do not show that bounds widened. In the first two rows they rose while bounds did widen. In every row they move against the generator's lag, and against the number of true violations, which the monitor has no part in.
The likely reason is that a late worker makes its changes in bunches, whose overlaps are too short to prove.

Two causes are left to tell apart, on the quiet machine:

- **The load changed.** There the four workers spin, which they cannot on 12 cores. 444777ae stopped locking them to their threads, and changed their passes. More `true_violations` and `generator_lag_p99_ms` would show this.
- **Bounds widened.** They grow by `max_drift` with the flush interval, and cues send replies in a burst. A greater `bound_width_p50_us` with as many true violations would show this.

## On a quiet machine

9201efca and b8ec056a then took turns on 32 cores, with `--network --ramp` for 10 s, each under its own load.

| | 9201efca | b8ec056a |
|---|---|---|
| Proven | 0.478, 0.480, 0.480 | 0.399, 0.408, 0.418 |
| Bounds at the median, µs | 3,859, 3,961, 4,073 | 3,857, 3,863, 3,763 |
| Towers late at p99, ms | 0.25, 0.31, 0.22 | 3.7, 3.5, 3.2 |
| True violations, thousands | 544, 544, 540 | 624, 617, 603 |
| Mean time between flushes, ms | 20, 22, 22 | 41, 40, 40 |

The bounds are no wider. The towers are later, clash 13% more often, and the share follows their lateness from run to run. So the load has changed.
444777ae, which made the generator keep time on few cores, accounts for it alone. Against its parent, the proven share went from 0.434 (a rejected run), 0.477 and 0.475 to 0.402, 0.408 and 0.413. The towers' lateness went from under 0.6 ms to about 3.
It must be made punctual on many cores again before the shares can be compared.
The pacer also stays at its longest interval there, which is half of the p99 of 78 ms.

Before the work on speed, the third release and commit 93c5c58 compared so, with the old generator:

| `skewmon bench --profile tidewell --duration 15s` | Build | p50 ms | p99 ms | Worst ms | Proven | MB a node |
|---|---|---|---|---|---|---|
| Over loopback | Third release | 23.6, 17.4, 16.8 | 50, 38, 37 | 84, 57, 59 | 66, 77, 77% | 421, 426, 378 |
| | With the fixes | 20.8, 16.1, 15.3 | 37, 33, 28 | 58, 46, 40 | 75, 77, 79% | 409, 419, 414 |
| `--network --ramp --warmup 8s` | Third release | 61, 75, 48 | 111, 136, 97 | 155, 180, 138 | 48% | 385, 405, 404 |
| | With the fixes | 67, 56, 53 | 127, 105, 100 | 176, 141, 131 | 48% | 424, 431, 392 |
