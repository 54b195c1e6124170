# Where the time goes

The main job is the model load: 600 towers of 2,000 changes a second, a connection each, and three nodes of two cores. Its time is that from a violation to its verdict.
The figures come from [the trace](../experiments/latency-trace), on a virtual machine of 32 EPYC cores that ran nothing else. No verdict was missed or wrong in any run.

## At 1f30fdab

One run of 10 s each, after a ramp. Stages are means in ms: over the violations near the median, and over the slowest 1%.

| Stage | Loopback: typical | Slowest 1% | Limit | `--network`: typical | Slowest 1% | Limit |
|---|---|---|---|---|---|---|
| In the tower's buffer | 8.6 | 9.7 | 2.0 | 20.2 | 21.6 | 2.0 |
| Sending: the trip | 0.0 | 0.0 | 0.0 | 1.4 | 1.5 | 3.9 |
| The rest of the node's burst | 2.0 | 2.4 | 0.7 | 4.2 | 4.2 | 0.7 |
| Measuring the clock, with its probe | 0.1 | 0.1 | 0.0 | 4.5 | 5.2 | 1.3 |
| Waiting for the partner's events | 0.7 | 1.7 | 0.0 | 3.5 | 8.4 | 0.0 |
| Raft and fsync | 1.3 | 3.8 | 3.0 | 3.9 | 5.1 | 1.8 |
| **Waiting for the judge** | 0.3 | **12.9** | 0.0 | 1.0 | **42.8** | 0.0 |
| Judging | 2.7 | 4.3 | 0.1 | 5.7 | 9.1 | 0.1 |
| A second replica | 0.5 | 5.2 | 0.0 | 1.7 | 4.5 | 0.7 |
| Saving the verdict | 1.3 | 2.7 | 0.5 | 3.2 | 6.0 | 1.1 |
| Delivery | 0.8 | 2.1 | 0.1 | 2.9 | 2.9 | 1.3 |
| In all | 18.1 | 44.9 | | 52.3 | 111.2 | |
| p50, p90, p99 | 18, 26, **40** | | **6** | 52, 74, **105** | | **13** |
| Flush interval | 15 | | 2 | 30 to 40 | | 2 |

**The limit** is the p99 that this hardware allows this protocol. A flush costs a node at least 200 reads of 3.5 µs and six rounds of 0.15 ms in the kernel, and the judge's roofline of 37 ns an event takes 0.05 cores.
So a flush every 2 ms would leave half of the two cores free. A sync takes 0.45 ms, and a hop between nodes 0.65 ms on the simulated network. The slowest 1% meet one tail: a sync of 3 ms, or a trip of 3.9 ms.
We are at 7 and 8 times the limit.

### What the nodes did

| Share of the time, for each node | Loopback | `--network` |
|---|---|---|
| Cores in use, of 2 | 1.34 to 1.48 | 1.34 to 1.46 |
| Applying entries, on both cores | 60 to 62% | 65 to 69% |
| In a write or sync of the log, beside that | 24 to 29% | 22 to 23% |

| Share of a node's CPU time, by profiles at a fixed flush | Loopback, 10 ms | `--network`, 20 ms |
|---|---|---|
| Computing: applying entries, with the judge's second worker | 58% | 70% |
| Sending and receiving: senders, links and subscribers | 26% | 16% |
| Disk | 3% | 2% |
| Scheduler, ledger, collector and the rest | 13% | 12% |

Both of those flushes were more than the nodes could hold. A typical violation over loopback spends 15% of its time being computed, 16% being sent, 14% in the two commits, and 55% waiting: nearly all of that for its tower's flush.
On the network those are 11, 16, 14 and 59%. **So it mostly waits, but only because the nodes are busy:** the pacer cannot shorten the flush while a flush costs 10 ms of CPU.

### Why the slowest were slowest

They waited for a judge that had stopped. Over loopback, 57% of them met a checkpoint, against 7% of all, and 40% a collection, against 10%.
A checkpoint stops the applier for 15 to 48 ms, where bc6d8532's took 6 to 12, and all three replicas take theirs at the same entry. On the network the longest stall was neither of those.

bc6d8532 ran beside another cluster, which slows both. Its typical stages were the same, at the same cores: 51 ms on the network, with 5.4 for judging. So the regression is in the stalls, and in the longer flush with which the pacer answers them.

### What failed in measuring

Two clusters side by side on that machine gave a p99 of 68 and 132 ms at best. When its host also withheld 9% of the time, both fell seconds behind. Sixteen runs were lost to that, so only one cluster runs at a time.
