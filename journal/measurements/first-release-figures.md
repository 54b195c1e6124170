# The first release's figures, and the next version beside them

The second version replaced the scheduler, the acknowledgement path and the flush pacer, so none of the first release's figures described it.
They are kept below. Current figures are in [docs/performance.md](../../docs/performance.md).

## Side by side

`skewmon bench --profile tidewell` for 60 s over loopback, alternately on one 32-vCPU machine, in this order. Each build ran its own benchmark.
Nothing was missed, wrong or refused. "Waited" is the time that the machine's CPUs waited for their host, of 2,200 CPU-seconds a run.

| Build | p50 ms | p99 ms | Worst ms | Real | Proven | MB | Flush, commit and wait, mean ms | Detecting an entry, ms | Waited, s |
|---|---|---|---|---|---|---|---|---|---|
| 7f3e259 | 21.2 | 1,036 | 1,286 | 84.8% | 65.0% | 608 | 52.7, 9.8, 16.7 | 1.36 | 7 |
| ef80831 | 21.7 | 49.7 | 109 | 89.2% | 74.6% | 395 | 14.6, 11.3, 6.3 | 2.60 | 3 |
| 7f3e259 | 18.0 | 39.2 | 70 | 87.8% | 72.7% | 440 | 11.2, 8.2, 4.5 | 1.19 | 14 |
| ef80831 | 22.8 | 58.0 | 112 | 88.8% | 73.5% | 422 | 15.5, 12.3, 6.4 | 2.65 | 14 |
| 7f3e259 | 18.7 | 42.9 | 74 | 87.4% | 72.1% | 448 | 11.6, 8.2, 4.6 | 1.19 | 28 |
| ef80831 | 20.8 | 40.8 | 70 | 89.1% | 74.4% | 404 | 14.6, 11.5, 6.3 | 2.65 | 4 |

The first run does not count: verdicts were folded, and its generator ran up to 280 ms late.
Over loopback the new version is no faster. Its median is about 3 ms longer, and both keep 1.5 to 1.6 cores a node busy.
The machine was a slow one: the release took 39 to 43 ms on it, against 23 to 27 below. So compare the two versions by this table, and not across the two pages.

## Which build each current figure is from

| Build | Runs |
|---|---|
| ef80831 | `tidewell` for 60 s |
| e896189 | All with `--network`, `failover`, the other rules, `check` and `http` |
| 0e41380 | `recovery`, `paused`, `idle`, `peak` and NATS |
| 1a59573 | `storm` |

## Runs that found faults

These profiles had not been run since the scheduler was replaced.

- At e896189 a `storm` of 15 s had not ended after 60 s, with 9.2M violations over 10 s late. 1a59573 ends a slab early where matches are dense,
  but a storm of 10 s was still stopped after 42 s. Its towers made only 0.3M to 0.5M changes a second, and the cause is not known.
  On another machine 7f3e259 finished a storm of 5 s with a p99 of 1.0 s, its generator 0.4 s late.
- From e59adea until 32a407e, every saved frame started a search for chains of messages. It took 84% of a node's time in `storm`, whose p99 was 33 s (60998b5).
  At 866e4e5 plain `tidewell` fell over 10 s behind, and `recovery` and `paused` did not finish. Those runs are left out of the current figures.
- So are three of `peak` at 60998b5, for 8 s on a contended host: a p99 of 92 ms at 4M/s, 10.1 s at 6M/s with 16,569 verdicts too late, and 8.3 s at 8M/s.

## The first release

The aims in this part are those of the time.

Three nodes with two cores each, fsync on, default settings, and every verdict checked against the true clock.
[Running the benchmark](../../benchmarks/README.md) describes the loads and the checks, and `benchmarks/run` repeats the runs.
The figures are for commit 5b61089, unless they name another. No run in this part reported a wrong verdict. Runs last 60 s unless they say otherwise.

All ran on fresh 32-vCPU AMD EPYC virtual machines, with nodes and towers on loopback and one disk. Detecting took about 0.7 ms an entry in `tidewell`.
On a busy host it can take 1.6 ms, and `tidewell`'s p99 is then [over 50 ms](latency.md#the-same-figures-on-other-days).

Real disks and networks add to the delays, and widen the clock bounds.

### The main job

`skewmon bench --profile tidewell`: 1.2M intervals and 39,000 true violations a second, with 40 subscribers. None was
missed or refused. The [baseline](baseline.md), 88b8e7a, ran alternately.

| | p50 ms | p99 ms | Worst ms | Real | Proven | MB | B an interval | Cores a node | The baseline's p99 |
|---|---|---|---|---|---|---|---|---|---|
| Aim | | 25 | | 85% | | 512 | 16 | | |
| Run 1 | 13.2 | **26.8** | 63 | 89.2% | 76.2% | 360 | 13.0 | 1.4-1.5 | 191 |
| Run 2 | 11.3 | 23.8 | 48 | 90.1% | 78.1% | 362 | 13.1 | 1.3-1.4 | 43.4 |
| Run 3 | 11.0 | 22.8 | 41 | 90.0% | 78.0% | 356 | 13.1 | 1.3-1.4 | 42.5 |

**The aim is met in two runs of three.** Runs of 10 s on another machine gave 25, 21 and 32 ms (40ba476).

Where the time goes, as means in run 2: a frame's first event waits 8.0 ms for the flush; saving and
applying the frame take 4.8 ms; a violation waits 1.9 ms for the neighbour's frame; delivery takes 0.3 ms.
The flush is the largest part. A node [shortens it](../../docs/operations.md) down to 3 ms when it has the time, so the delay follows the machine's speed.
Clock bounds were 73 to 82 µs wide at the median, and under 145 µs at p99.

### The other profiles

`skewmon bench --profile NAME`. Each figure is one run. `peak` and `idle` had a warm-up of 8 or 10 s. Bold ones miss the aim.

| Profile | Aim | Measured |
|---|---|---|
| `no-messages` | 80% of alarms real, 60% proven | 89% and 79% |
| `uneven` | p99 40 ms | 24 ms. 27, 24 and 35 ms (10 s, 40ba476). |
| `storm` | Nothing refused, p99 1 s | 243 ms. 286, 253 and 261 ms (25 s, 40ba476). |
| `failover` | Worst verdict 500 ms, and better 100 ms | 50 to 85 ms after a kill, and 145 to 358 ms after a freeze |
| `paused` (30 s, 471fed8) | Others' p99 within 20% | From 27 to 33 ms, and from 30 to 27. **From 75 to 105** in a run that did not count, as verdicts were folded. |
| | 64 MB more | 2 to 24 MB during the pause, and **83 to 192 MB** while catching up |
| | Pairs caught up in 2 s, the wide rule in 10 s | 0.2 to 0.4 s, and 0.6 to 1.0 s |
| `peak` | 5M/s with p99 under 100 ms | 6M/s took 120 ms, and 179, 92, 90 and 99 ms (10 s, d7ef9e2). 5M/s took 63 ms (09dec6e). |
| `peak --cores 4` | 10M/s | **3.9 s**, with the generator 1 s late. **1,373**, 89 and **103** ms (12 s, 38c8bb3). |
| `idle` (25 s, 341b422) | 1 core and 2 GB a node | **1.15, 1.06 and 1.15 cores**; 1,786 to 1,885 MB |

A backlog costs more an event than live traffic, so leave a cluster [spare capacity](../../docs/failures.md#working-off-a-backlog).

### Beside NATS JetStream

`go run -C benchmarks/nats . compare`: NATS 2.15.3 with three replicas and `sync_interval: always`, alternately with skewmon on the same cores, with records of the same size and rate.
It only stores and forwards. Its settings are the best of [those tried](peer.md). The delay is from three runs of 15 s, and the rest from one with `--quick`, which finds a load to within a quarter. All are of 09dec6e.

| | skewmon, with detection | NATS, storing only | Aim |
|---|---|---|---|
| p99 with 600 connections | 26.8, 30.2 and 28.0 ms | 37.3, 35.4 and 34.9 ms | A quarter. **Not met:** 0.8. |
| Highest load under 100 ms | 4.8M/s | 7.2M/s with a subject for each tower, and 17.6M/s with 50 towers in an opaque message | Twice. **Not met:** NATS holds more. |
| Stall when a node is killed | 102 ms to the worst verdict | 5.4 s to the next acknowledgement | A tenth. Met. |

NATS does not look inside a message, so its cost follows the messages and not the events. Every skewmon replica decodes and judges each event, which takes 0.2 to 0.3 µs.

### Other rules and graphs

`tidewell` for 12 s after `--warmup 6s --ramp`, one run each.

| Flags | Intervals/s | p99 ms | Note |
|---|---|---|---|
| `--rule string` | 1.2M | 31 | 21 B an interval |
| `--rule fields` | 1.2M | 43 | 17 B an interval |
| `--rule distance` | 1.2M | 28 | |
| `--no-bounds --channels 1024` | 1.2M | 23 | 80% real, 41% proven |
| `--delay 1.5ms --channels 1024` | 1.2M | 41 | Bounds of 3.5 ms; 83% real, 46% proven |
| `--topology siemens1-interference.txt --channels 1024 --talk 0.1` | 1.01M | 418, 125, 158 | 13,817 pairs of 506 real cells (COST 259). 6 s, 40ba476. |
| `--rule pairs --rate 200` | 100,000 | 32 | 124,750 predicates |
| `--rule pairs --rate 1000` | 500,000 | 76 | |
| `--rule pairs --rate 2000` | 1M | 122 | This is about its limit. Runs at 5e28c7f gave 158, 1,297 and 2,015. |
| `--profile paused --reserved 1 --duration 6s` | 1.2M | 3,056, 547, 457 | A rule over all 600 towers that often holds, and delays the pairs. 5e28c7f. |

[The journal](../decisions/large-groups.md) has more runs of the last two kinds.

### Other interfaces

Three runs each at 341b422. The traces have 3M events, with 2 stamps each on average.

| Command | Aim | Measured |
|---|---|---|
| `skewmon bench --profile check` (8 cores) | 1M events/s | 1.32 to 1.48M/s, in 390 MB |
| `skewmon bench --profile http` | 300,000 events/s | 707,000 to 716,000/s |
| `go test ./sdk -run '^$' -bench 'Set$'` | 150 ns, with no allocation in a call | **160 to 192 ns**, and 140 to 154 at 40ba476 on another machine. About half is `time.Now`. |

Everyday use at 09dec6e on a busy host, in ms, from `go test ./test/e2e -run '^$' -bench EverydayUse -benchtime 1x -count 3`. The median of three, with the range:

| | 10 towers × 2,000/s | 600 towers × 2,000/s | 20,000 towers × 0.1/s |
|---|---|---|---|
| The page is first drawn | 255 (243-278) | 333 (325-351) | 899 (801-949) |
| From a click to its timeline | 35 (31-36) | 109 (97-127) | 82 (68-170) |
| `skewmon explain` | 41 (40-51) | 60 (58-80) | 59 (57-99) |
| `skewmon status` | 34 (30-35) | 35 (32-46) | 81 (78-116) |
| `skewmon rules apply` | 42 (41-42) | 95 (68-111) | 1,150 (983-1,200) |
