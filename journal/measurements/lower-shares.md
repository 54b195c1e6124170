# Why did the shares of real and proven alarms fall?

The load generator was the cause, and is [mended](#the-mend). On a quiet machine, `bench --profile tidewell --network --ramp --warmup 8s` gave shares of 0.837 real and 0.478 proven at 9201efca.
At d407bb30 it gave 0.79 to 0.81, and 0.37 to 0.41, in three runs each. Over loopback they went from 0.888 and 0.735 to 0.870 and 0.70.

We took that for wider clock bounds, and suspected [cues](../decisions/closing-measurement.md) and [probes on demand](../decisions/probes-on-demand.md). But on 12 cores of a busy machine, d8805ff1 had the higher shares in every pair of 2 s runs.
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
The pacer also stays at its longest interval there, which is half of the p99 of 78 ms.

Before the work on speed, the third release and commit 93c5c58 compared so, with the old generator:

| `skewmon bench --profile tidewell --duration 15s` | Build | p50 ms | p99 ms | Worst ms | Proven | MB a node |
|---|---|---|---|---|---|---|
| Over loopback | Third release | 23.6, 17.4, 16.8 | 50, 38, 37 | 84, 57, 59 | 66, 77, 77% | 421, 426, 378 |
| | With the fixes | 20.8, 16.1, 15.3 | 37, 33, 28 | 58, 46, 40 | 75, 77, 79% | 409, 419, 414 |
| `--network --ramp --warmup 8s` | Third release | 61, 75, 48 | 111, 136, 97 | 155, 180, 138 | 48% | 385, 405, 404 |
| | With the fixes | 67, 56, 53 | 127, 105, 100 | 176, 141, 131 | 48% | 424, 431, 392 |

## The mend

All runs here are `bench --network --ramp --warmup 2s --duration 4s` on a quiet AMD EPYC virtual machine of 32 cores, or on 12 of them.
True violations include the warm-up's. The variants are in [experiments/delivery](../../experiments/delivery).

### Why the towers were late

I guessed at the kernel. Sleepers had raised GOMAXPROCS above the number of cores, and 3 ms is about one time slice. That was wrong. Each row is one change, and one run on 32 cores.

| Change | Towers late at p99, ms | Network, ms | Proven | True violations, thousands |
|---|---|---|---|---|
| None | 3.4 | 1.0 | 0.346 | 232 |
| No processors added; none for the workers | 2.2; 2.1 | 0.4; 0.4 | 0.426; 0.432 | 206; 204 |
| The kernel's usual time slices; short ones for all threads | 2.9; 3.3 | 0.7; 0.5 | 0.437; 0.424 | 200; 207 |
| Workers nap, and do not spin | 1.4 | 0.3 | 0.387 | 231 |
| **Workers are locked to their threads**; also with no processors added | 0.24; 0.28 | 0.3; 0.3 | 0.475; 0.480 | 189; 187 |
| Each also has a core to itself; also with no processors added | 0.84; 0.08 | 0.3; 0.3 | 0.474; 0.482 | 189; 188 |

The lock alone accounts for it. Go preempts a goroutine after 10 ms, and an unlocked worker then presumably moves to another thread and core. We did not trace where it waits.
Cores of their own gained nothing in the shares, and on 12 cores they made the network 2.3 ms late.

### Why lateness changed the load

On 12 cores the lock left the towers 3.2 ms late, with 281,000 violations and 0.302 proven. So there the load had half as many violations again as it should.
Spinning, fewer workers, locked couriers and exact naps all left them at least 2.3 ms late.

A late worker makes up its changes in a rush, faster than their messages travel. Towers then chose without news that they would have had on time.
Now a message between two towers of one worker arrives by the schedule, and a pass covers at most 50 µs of it, so that changes stay in order.
A stamp is still received only after it was made, the truth is still the true clock's, and lateness still counts in every delay.
Between workers, which are late at different times, the true clock still decides.

| With that | Towers late at p99, ms | Network, ms | Proven | True violations, thousands |
|---|---|---|---|---|
| 32 cores, no lock | 3.2 | 0.5 | 0.486 | 184 |
| 12 cores, no lock | 2.6 | 0.9 | 0.485 | 184 |
| 12 cores, locked | 2.6, 2.3 | 0.8, 0.8 | 0.484, 0.486 | 185, 185 |

Both changes are kept. Against b9406881, in turn on 32 cores, with nothing missed or wrong:

| | Before | After |
|---|---|---|
| Towers late at p99, ms | 4.0, 5.9, 4.1 | 0.37, 0.95, 0.23 |
| Network late at p99, ms | 0.9, 1.3, 1.1 | 0.35, 0.79, 0.36 |
| True violations, thousands | 232, 243, 232 | 183, 184, 184 |
| Real | 0.776, 0.778, 0.786 | 0.842, 0.843, 0.845 |
| Proven | 0.352, 0.342, 0.360 | 0.490, 0.491, 0.492 |
| p99, ms | 108, 110, 104 | 83, 92, 75 |

And against the change's parent, on 12 cores:

| | Before | After |
|---|---|---|
| Towers late at p99, ms | 2.1, 2.2, 2.6 | 2.5, 1.5, 1.8 |
| Network late at p99, ms | 0.66, 0.52, 0.58 | 0.60, 0.59, 0.54 |
| True violations, thousands | 269, 252, 258 | 184, 184, 184 |
| Proven | 0.329, 0.349, 0.338 | 0.487, 0.488, 0.487 |
| p99, ms | 74, 73, 66 | 75, 57, 81 |

The nodes differed only by unrelated fixes, so a lower p99 here is no gain of the monitor's. Compare builds under one generator, with `--binary`.

### When a run counts

Three benchmarks at once overloaded the machine. On 12 of its cores the old towers were 26 to 276 ms late, and made 346,000 to 474,000 violations. Only the worst of those runs blamed the towers.
The new ones were 17 to 316 ms late, and made 182,000 to 186,000, with 0.474 to 0.480 proven.
So lateness now hardly moves the shares, but it still makes lumps, and adds to the delay. The limit went from 250 ms to 10, which is a third of the target for `--network`.
The network's limit of 2 ms would refuse most runs on 12 cores, although their load is right.
