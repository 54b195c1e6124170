# Marking violations as likely

Between machines 2 ms apart, 8 to 13% of the alarms for silent towers were real. P3 demands all of them, since no sound bound is narrower than a round trip.
On that network, estimates of an offset had agreed to about 40 µs. The aim was 90% of marked alarms real and 85% of true violations marked, and 95% real on `tidewell`.

Benchmark figures are from a shared 32-vCPU VM under other people's load, with 40 to 60 towers and one run of 10 to 12 s each. The benchmark called its network's delays unreliable
in all of them. Figures marked *sim* are seeded, from the real estimator in `internal/clock/refclock`.

## Who keeps the estimate

| Option | Verdict |
|---|---|
| The judge, from the bounds of successive frames | Not built. Bounds are widened for drift and re-centred, so the samples are gone. Every chunk's memo would have to hold the estimator. |
| The client | Not built. It sees one trip out in four, needs the logic in each language, and warms up after a failover all the same. It would do better through an outage. |
| **The node, for each connection** | Batches already said when they left and how the last reply came, so the protocol gained nothing. It costs one to two bytes a frame in the log. |

Bounds had just moved to the machine's raw clock ([clock-bounds.md](clock-bounds.md#slewing)). That helped twice. All of a connection's processes share one estimator, and a time daemon's
corrections do not bend its line. It also means that the benchmark, whose towers and nodes share one raw clock, does not test the rate. Only the simulation does.

## The fit

A trip out overstates the offset and a trip back understates it, so the truth is a line between two clouds. Huygens finds it with a support vector machine. With only the
best trip each way of 16 periods, bisection on the slope does the same in about 600 steps, and runs only when a period's best changes.

- **Periods double,** from 125 ms to 2 s. Fixed long ones would leave a clock at the limit of `max_drift` milliseconds out before its rate was known.
- **The rate is drawn to zero, not to its last value.** On paper, a wrong early rate could never be corrected while one direction stayed slow.
- **A wrong guess: that the widest band is safe against delay.** On a starved host, one lucky trip out and one lucky trip back let the band turn until it met the slow ones. Nodes drifted
  by hundreds of ppm. A rate now needs to stand out of the noise.
- **The first such gate cost accuracy.** It zeroed any rate that moved the offset by under twice the noise, which raised the median error from 16 to 27 µs (*sim*). It now applies only where noise hides 50 ppm.

## Loops between nodes

Each node tells the others its direct estimates. A node's estimate of a peer is the mean, over the references that both see, of the difference between their two estimates.
That is the least-squares fit of the triangle, in six lines, and both ends of an edge get the same answer. One lopsided edge keeps two thirds of its error, and passes
a third to each of the others. A delay that is lopsided alike on all of one machine's paths stays unseen.

## Results

| Run | Real, of all alarms | Real, of likely ones | True violations marked | Error, median / p99 |
|---|---|---|---|---|
| `no-messages --network`, load average 25 | 15% | 96.9% | 96.7% | 19 / 102 µs |
| `tidewell --network`, the same | 78% | 95.9% | 95.1% | 9 / 84 µs |
| `no-messages --network`, load average 160 | 13% | 89.6% | 89.3% | 27 / 179 µs |
| `tidewell --network`, the same | 73% | 92.8% | 90.1% | 15 / 120 µs |

Two more runs of `no-messages` on the busy machine gave 95.4 and 87.2%. Errors of 27 µs should cost three or four points and not ten. We think that the rest is the load generator's doing:
when it is late it makes the overdue changes in a bunch, under a microsecond apart. That was seen in another run, but not measured here.

## Lopsided paths

An estimate assumes that the quickest trips each way take equally long. It errs by half of their difference, which no probe can see.

| A path's directions differ by up to | A pair's error: median | p99 | Likely alarms that are real, and true violations that are likely |
|---|---|---|---|
| 0 | 17 µs | 70 µs | 98% |
| 50 µs | 24 µs | 92 µs | 97% |
| 100 µs | 40 µs | 136 µs | 96% |
| 200 µs | 72 µs | 234 µs | 92% |
| 400 µs | 145 µs | 467 µs | 85% |
| 800 µs | 281 µs | 926 µs | 71% |

These come from a simulation that runs the real estimator: `go test ./internal/clock/refclock -run AsGoodAs -v -seeds 600`. It has the delays of
`skewmon bench --network`, clocks whose rates differ by up to 60 ppm, each process of a pair on its own node, and connections 3 to 8 s old. The last column is worked out from the errors,
for silent processes whose states last 0.5 ms on average. By bounds alone, about 15% of those alarms are real.

An estimate is rough for the first second of a connection, as after a failover. Processes that change within microseconds of each other are told apart no better than by chance.

## In the judge

The overlap is the earliest end less the latest start, from one subtraction for each event. It is worked out after the outcome, and nothing reads it but the verdict and folding.

- **A young open state.** A violation can be published when only the opening of one state is saved. That gave an overlap of 0, and so `false`. When one interval has both the
  latest start and the earliest end it lies within all the others, so the overlap is at least 1 ns.
- **A proof with no estimate has no `likely`.** Writing `true` was tried. It changed the JSON of verdicts that were published before an upgrade.
- **Folds.** A fold of unlikely violations ends at the first other one, which is then published alone. Publishing the fold first, with its end a second ahead, would cut more, and
  would claim time that is not yet judged. One opening often has both a likely and some unlikely partners, so a fold can share its first or last moment with a violation that it does not stand for.
- **A crowd's fold has no estimate** if its first witness is unlikely, because its other witnesses are never looked at.
- **The verdict log** gives estimated violations three kinds of their own, so a `likely=true` reader skips the rest undecoded, and older records keep their bytes.
