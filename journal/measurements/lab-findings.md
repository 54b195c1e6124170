# What the lab found

The scenarios are in [examples/lab](../../examples/lab), and [the manual](../../docs/lab.md) says what each figure means.
All are from the simulator and seed 1. Brackets hold 95% intervals.

## Tidewell

`tidewell.yaml` has 600 towers, seven channels and 0.2 ms messages, and makes 50 trials at each rate. Each pair of figures is lock-free / locking.

| Stale reads a second per tower | Convergence, ms | Ahead, by ms | Time in violation, % | Ahead, by points |
|---|---|---|---|---|
| 0 | 2.35 / 2.87 | Lock-free, 0.516 (0.266–0.765) | 1.13 / 1.44 | Lock-free, 0.301 (0.192–0.409) |
| 1 | 2.37 / 2.88 | Lock-free, 0.512 (0.262–0.763) | 1.17 / 1.44 | Lock-free, 0.267 (0.161–0.373) |
| 3 | 2.45 / 2.91 | Lock-free, 0.462 (0.175–0.75) | 1.31 / 1.46 | Lock-free, 0.146 (0.01–0.282) |
| 10 | 2.91 / 3.08 | No winner | 1.66 / 1.54 | No winner |
| 30 | 4.25 / 3.14 | Locking, 1.11 (0.622–1.6) | 2.29 / 1.57 | Locking, 0.724 (0.56–0.888) |
| 100 | 6.88 / 3.45 | Locking, 3.43 (3.03–3.82) | 3.35 / 1.73 | Locking, 1.63 (1.46–1.8) |

Dropping the locks gains about a fifth while stale reads are rare. **For time in violation, the modes cross over between 1 and 30 stale reads a second; for
convergence, between 3 and 30.** Under a lock a stale read never causes a conflict. Lock-free, at 10 a second, fewer than one in a hundred needs any recovery.

The published speed-up from dropping locks is 2 to 15. The simulator finds such figures only where some towers have many neighbours, all of
which one lock holds up. Its locks cost one round trip, so it is a harder test than one lock per edge taken in turn.

| `tidewell.yaml` at 10 a second, changed to | Convergence, ms | Ahead, by ms |
|---|---|---|
| 64 channels | 0.979 / 1.64 | Lock-free, 0.665 (0.465–0.864) |
| 2 ms messages, and runs of 400 ms | 14.3 / 20.1 | Lock-free, 5.8 (3.71–7.9) |
| Maximal matching | 10.5 / 16.4 | Lock-free, 5.94 (4.63–7.26) |
| COST 259 siemens1, handover pairs: up to 13 neighbours | 1.54 / 2.36 | Lock-free, 0.816 (0.554–1.08) |
| COST 259 siemens1, interference pairs: up to 145 | 1.53 / 8.81 | Lock-free, 7.28 (6.17–8.4) |
| DIMACS `homer` | 0.885 / 1.97 | Lock-free, 1.09 (0.873–1.3) |
| DIMACS `miles250` | 1.01 / 2.38 | Lock-free, 1.37 (0.959–1.78) |
| DIMACS `le450_15a` | 1.28 / 4.87 | Lock-free, 3.59 (2.88–4.3) |

These ran with 20 trials and a sweep of `[0]`. The graphs are public and are not in this repository. They had the default number of channels.

## Recovery

`recovery.yaml` has 200 towers, 50 to a process, and makes 40 trials.

| From | Recovery, ms | Ahead, by ms |
|---|---|---|
| A perturbation of one tower | 0.275 / 0.539 | Lock-free, 0.264 (0.166–0.361) |
| A crash of 40 ms | 1.56 / 1.71 | Lock-free, 0.142 (0.00747–0.277) |
| A pause of 30 ms during convergence | 0.605 / 0.714 | No winner |

Under the continuous hopping of `hopping.yaml`, lock-free makes all 2,000 hops a second and never converges: it is in violation 99.9% of
the time. Locking converges in 1.7 ms and stays clear, but makes 528.

## Live runs

A live run also measures the machine. 600 towers in 12 processes all start at once, and their messages queue, above all at the one lock service, which
favours lock-free. The report gives the delay that messages really had, as `ms a message`. If that is far above your scenario's, the answer says so:
use fewer towers, more machines, or a slower network, as `regional.yaml` does. Three cores are too few even for that: its messages took 6.9 ms for 2.5,
and lock-free won on time in violation, which it loses on `sim`.

## How long it takes

On an AMD EPYC virtual machine with 32 cores, while it did other work:

| Job | Cores | Time | Command |
|---|---|---|---|
| 1,000 simulated runs of 600 towers | 8 | 15 s on a busy host | `go test ./internal/lab/experiment -run XXX -bench Thousand` |
| A sweep of 5 × 5 points, with six trials of 600 towers | 3 | 11 s | `skewmon lab run examples/lab/heatmap.yaml --out DIR` |
| 20 paired live trials of 600 towers, at each of six rates | 8 | 146 s | `skewmon lab run examples/lab/tidewell.yaml --engine live --out DIR`, with `trials: 20` |

## The skew study

`skewmon lab run examples/lab/skew.yaml --out runs/skew` has two parts, and runs only on `sim`. The scenario's comments explain its keys.

**The threshold.** Each of n = 500 processes is true in a 10 µs tick with chance β = 0.01. A vector-clock monitor, which knows nothing of time, raises an alarm for
states that are causally concurrent. It is false if they lie more than ε ticks apart. Over 90% are false below 5.4 ms, and under 10% from 8.6 ms. The
curve is within 0.017 of 1 − (1 − (1 − β)^ε)^(n − 1), and within 0.022 for each of seeds 1 to 5.

**Six monitors** watch 600 hopping towers, with an epsilon of 5 ms and bounds of ±50 µs. Each cell gives the share of alarms that were real, and then the
share of true violations that were missed. The report also sweeps epsilon.

| Monitor | Messages take 0.2 ms | They take 2 ms | No messages |
|---|---|---|---|
| Timestamps overlap | 12% / 76% | 35% / 69% | 31% / 69% |
| HLC ranges overlap | 91% / 20% | 48% / 60% | 31% / 70% |
| Within epsilon | 3.5% / 0 | 9.8% / 0 | 9.3% / 0 |
| And causally consistent (`refute: false`) | 84% / 0 | 30% / 0 | 9.3% / 0 |
| And not refuted by bounds (skewmon) | 88% / 0 | 83% / 0 | 83% / 0 |
| Only its `proven` ones | 100% / 23% | 100% / 20% | 100% / 20% |

At an epsilon of 0.5 ms, those bounds cannot confirm epsilon for every pair of clocks. Such edges are `uncertain`, and the study counts their violations as missed.
