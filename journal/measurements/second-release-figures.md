# The second release's figures, and some of later builds

These were published until the [final figures](final-figures.md) replaced them. Each section names its builds. Current figures are in [docs/performance.md](../../docs/performance.md).

Three nodes, fsync on, default settings, and every verdict checked against the true clock. [Running the benchmark](../../benchmarks/README.md) describes the loads and the checks.
Bold figures miss their aim, and each cell gives three runs in order. In the runs of these tables no verdict was wrong or missed, and no change was refused.

The machines are AMD EPYC virtual machines on hosts with other tenants. The same work can take three times as long on one as on another.

## Against the last release

Commit 042628a and the third release took turns on a fresh 32-vCPU machine, with nodes of two cores. Each made its own load, for 6 to 10 s. Nothing was missed, wrong or `uncertain`.
The host was starved in the first turn. A star marks a run that the benchmark did not count. The other sections are of the earlier builds that they name.

| `skewmon bench --profile` | Build | p50 ms | p99 ms | Aim | Real | Proven | MB a node |
|---|---|---|---|---|---|---|---|
| `tidewell` | Release | 454\*, 38, 19 | 1,703\*, 78, 43 | | 77, 85, 89% | 38, 62, 75% | 488, 407, 410 |
| | 042628a | 41\*, 15, 13 | **104\*, 34, 26** | 15 | 88, 92, 92% | 69, 82, 82% | 423, 348, 354 |
| `tidewell --network --ramp` | Release | 64, 97\*, 83\* | 117, 176\*, 149\* | | 84, 83, 83% | 48, 47, 47% | 386, 406, 405 |
| | 042628a | 65\*, 39, 37 | **165\*, 62, 55** | 30 | 84% | 49% | 395, 366, 365 |
| `uneven --network --ramp` | Release | 138\*, 100, 75 | 340\*, 153, 148 | | 63, 67, 66% | 17, 17, 18% | 432, 442, 422 |
| | 042628a | 42, 43, 49 | **108, 89, 90** | 50 | 68, 67, 66% | 18% | 385, 434, 390 |
| `peak --towers 2000 --ramp`, 4M/s | Release | 4,444\*, 55, 53 | 4,776\*, 101, 102 | | 51, 77, 77% | 20, 56, 56% | 595, 567, 598 |
| | 042628a | 2,419, 26, 28 | **2,777**, 57, 69 | 100 at **10M/s** | 61, 84, 82% | 31, 68, 65% | 639, 621, 637 |

On a network the second release's p99 was 43 to 48 ms. It did not wait to rule out a short freeze of a clock, nor for a verdict to be seconded and saved.
Between machines, [one later run](between-machines.md) had a p99 of 140 ms beside NATS's 55. With a node failing, the worst verdict took 1.8 s.

## Between machines

Commit e16924c. Three nodes of 4 cores, and all 600 towers on one machine of 8, so that they share a true clock: `skewmon bench --cluster ... --ramp --warmup 10s`, for 60 s at 1.2M intervals/s.
Round trips took 2 ms or more, through tunnels that used about half a core of each node. Each run had its own set of machines, and NATS JetStream ran on the same ones.

| Load | p50 ms | p99 ms | Aim | Worst ms | MB a node |
|---|---|---|---|---|---|
| `tidewell` | 66, 45, 49 | **175, 134, 184** | 50 | 293, 261, 503 | 413, 373, 509 |
| `--per-connection 50` | 40, 43, 34 | **74, 83, 52** | 25 | 161, 178, 162 | 426, 434, 369 |
| `no-messages` | 74, 49, 49 | **158, 119**, 89 | 100 | 1,037, 1,044, 1,016 | 394, 402, 368 |
| NATS with 600 connections, which only stores and forwards | 42, 32, 35 | 75, 88, 67 | | 129, 224, 171 | |

**The model load is near the limit of such machines.** On [other sets](../decisions/flushing-in-step.md#how-much-the-machines-matter), slightly earlier builds had a p99 of 48 to 110 ms, and on slow hosts fell seconds behind, or over 10 s.
Give nodes more cores than this. The limit is the judge, which takes about 1 µs of CPU an event on a slow host.

| Load | Alarms that were real | Proven | [Likely](../../docs/clocks.md#likely-violations) alarms that were real (aim 90%) | Violations marked likely (aim 85%) |
|---|---|---|---|---|
| `tidewell` | 77, 74, 79% | 34, 29, 38% | 91, **89**, 92% | 85, **83**, 87% |
| `--per-connection 50` | 81, 77, 81% | 40, 32, 41% | 98, 98, 98% | 97, 95, 97% |
| `no-messages` | 41, 42, 44% | 0.1 to 0.2% | **84, 85, 89%** | **84**, 85, 89% |

Clock bounds were 4.4 to 5.8 ms wide at the median. [Towers](../../benchmarks/README.md#a-process-for-each-tower) has figures with a machine for each tower.

## On one machine

Nodes of two cores shared a fresh 32-vCPU machine and its one disk with the towers. Commit d461183, but for the rows marked ‡, which are of e16924c.

### The main load

`skewmon bench --profile tidewell`: 1.2M intervals and about 35,000 true violations a second, with 40 subscribers, for 60 s over loopback. The two builds took turns.

| | p50 ms | p99 ms | Worst ms | Real | Proven | MB | B an interval | Cores a node |
|---|---|---|---|---|---|---|---|---|
| Aim | | 15 | | | | 512 | 16 | |
| d461183 | 15.1, 15.3, 14.2 | **28.3, 29.2, 27.6** | 55, 65, 47 | 91% | 80 to 81% | 356, 360, 391 | 13.0 | 1.4 |
| The first release | 14.8, 13.6, 11.7 | 33.9, 27.9, 25.5 | 90, 61, 54 | 88 to 90% | 74 to 78% | 423, 349, 360 | 13.0 | 1.4 |

Over 99.9% of likely alarms were real, and as many true violations were marked likely. Clock bounds were 85 µs wide at the median.

`go run -C benchmarks/nats . compare --quick --only delay` runs NATS on the same cores for 8 s, with records of the same size and rate.
It has three replicas, `sync_interval: always`, and the best of [the settings tried](peer.md).

| p99 ms to the verdict | NATS's, to the consumer | Aim |
|---|---|---|
| **34.4, 37.5, 38.4** | 31.9, 34.2, 34.8 | Half of NATS's |

### On a simulated network

`skewmon bench --network --ramp --warmup 8s --profile NAME`, for 12 to 15 s at 1.2M intervals/s. Clock bounds were about 4 ms wide.

| Profile | p50 ms | p99 ms | Aim | Real | Proven | Likely alarms that were real | Violations marked likely |
|---|---|---|---|---|---|---|---|
| `tidewell` | 30, 31, 29 | **46, 48, 47** | 30 | 84% | 48% | 97 to 98% (aim 95%) | 97% |
| `uneven` | 36, 37, 30 | **71, 85, 54** | 50 | 66 to 67% | 17 to 19% | 91 to 93% | 89 to 93% |
| `no-messages`. The benchmark did not count these runs. | 50, 51, 54 | 85, 86, 94 | 100 | 48% | 0.2% | 96% (aim 90%) | 96% (aim 85%) |

### Faults and limits

`skewmon bench --profile NAME`, over loopback.

| Profile | Length | Aim | Measured |
|---|---|---|---|
| `failover` | 24 s | Worst verdict 100 ms after a kill | **130**, 94, 69 ms |
| | | 200 ms after a freeze | **236, 209, 215** ms |
| `storm` ‡ | 8 s | p99 250 ms | **781**, 153, 128 ms. The first does not count, since the towers stalled. |
| `churn` ‡ | 20 s | p99 100 ms; 1 GB | 85, **129**, 81 ms; 636 to 674 MB |
| `peak --towers 2500` | 8 s, after a ramp | 15M/s with p99 under 100 ms | **5M/s took 129, 119, 237 ms** |
| `idle` | 10 s, after 10 s | 0.5 core and 1 GB a node | **1.1, 1.0, 1.0 cores**; 887, 868, 917 MB |
| `check` (8 cores) | 3M events | 3M events/s | **2.3, 2.3, 2.5M/s**; see also [later builds](../decisions/check-speed.md) |
| `http` | 3M events | 1M events/s | **683,000, 814,000, 728,000/s** |

### Lists

Commit 2972ab0, in runs of 6 or 7 s on a machine that other work kept busy. The [journal](../decisions/lists.md) has more runs.

| Load | Aim | Measured |
|---|---|---|
| `--rule lists` | p99 within 1.5 times the plain rule's 48, 45, 44 ms | 62, **68, 312** ms |
| `--profile locks` | p99 100 ms | 14 ms, in one run |
| 20 idle workers with 500 keys each, on an earlier build | 1 GB of disk a day | 0.5 GB with `WithHeartbeat(time.Second)`. **13 GB** by default, of which 11 are the heartbeats alone. |

### Values on edges

At commit a9531006, in seven runs of 7 s on a busy machine, `--rule edges` had a p99 of 47 to **215** ms, and the plain rule 28 to 90 ms. The medians differ by 1.3 times, and the aim is 1.5.
With `--network` on an idle machine it had [80 to 98 ms](../decisions/distance-sifting.md) at commit d2c26441, `distance` 78 to 81, `lists` 89 to 104, and the plain rule 66 to 79.

## Loads that are not held

These are the [known issue](../../README.md#known-issues) `late-under-load`. Each figure is one run, with nodes of **two cores** on a machine that other work kept busy. Loads are in changes a second.
A load is held if no verdict is over 10 s late, counted from the end of any fault. Past it, the judge worked for 70 to 100% of the time, and a node used 1.4 to 1.9 of its cores.
Nodes that are seconds behind have taken [up to 493 MB](quicker-recovery.md) at 1.2M.

| Load | Held | Not held | What takes the time |
|---|---|---|---|
| `recovery`, with all nodes down for 30 s | 1.2M, if they are down for 15 s: 8 s late, also with `--network` | 1.2M: 11 to 14 s, and more on a slow host. `recovery-uneven`: 14 to 16 s, or 17 s with `--network`. | All 30 s must be judged in 10. |
| The same outage with a hub, uneven rates and a message for every second change | 400,000: 6.1 s | 500,000: 11 s. 1M: 26 s. | No bounds order an outage's events, so each match takes a search through the messages. |
| `recovery-uneven`, with its hub of 300 neighbours cut off for 30 s | 600,000: 9.7 s | 1.2M: 16 to 18 s, and more with `--network` | The neighbours' events are read back from disk. |
| `--rule pairs` | 200,000, and 500,000 on an earlier build | 1M | Each change is matched against all 500 towers. |
| `--rule lists` or `--rule edges`, with `--network` | 1.2M on an idle machine: p99 0.1 s | 1.2M on a busy one, on an earlier build: 1 to 2 s late after 10 s | Nodes have little time to spare, and a backlog costs more to join. |
| An `all` rule that nearly always holds, with wide bounds and few messages | Not measured | 12,000, on a node with no time to spare | Each `possible` witness is searched for, on one core. With dense messages, as in `paused --network`, 1.2M is held. |
| `--rule at-least` or `--rule sum`, with `--network --subscribers 1` | 600,000: p99 0.2 s | 1.2M: 0.8 and 5.6 s late after 8 s, and falling further behind | One core follows all the messages, for 2,000 to 4,000 witnesses a second. |
| `--rule at-least --network`, with its 40 subscribers | 300,000: p99 0.2 s | 1.2M. At 600,000 the bench itself cannot read the verdicts in time. | Each witness names all 600 towers, and so goes to every subscriber. |
| `churn --network` | 8,000 members, of which 400 join a second: p99 1.8 s | 14,000 and 700, with nodes and load on six shared cores, and packets 4.5 ms late | Each two clocks that may be epsilon apart are judged as a pair. |
| `--towers 997 --spread 14ms --delay 2.5ms`, whose clocks break epsilon | 100,000: p99 0.6 s (see below) | 300,000 | Chains of early messages are followed. |

Leave a cluster [spare capacity](../../docs/failures.md#working-off-a-backlog). With the last row's clocks and 200 towers, about 0.2% of the true violations lie in `clear` time, since bounds there are [too wide to show a skew near epsilon](../../internal/judge/README.md#what-cannot-be-caught).

## Not measured

On the second release and since: `recovery` and `paused` on an idle machine, the rules on strings and fields, and the SDK's `Set`.
