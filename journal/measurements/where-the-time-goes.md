# Where the time goes

The main job is the model load: 600 towers of 2,000 changes a second, a connection each, and three nodes of two cores. Its time is that from a violation to its verdict.
The figures come from [the trace](../../experiments/latency-trace), on a virtual machine of 32 EPYC cores that ran nothing else. No verdict was missed or wrong in any run.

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
A checkpoint stops the applier for 15 to 48 ms, where bc6d8532's took 6 to 12, and the three replicas take theirs at about the same time. On the network the longest stall was neither of those: [one late frame](../decisions/waits-on-the-new-judge.md#a-late-frame-widened-a-seconds-joins) is our best guess.

bc6d8532 ran beside another cluster, which slows both. Its typical stages were the same, at the same cores: 51 ms on the network, with 5.4 for judging. So the regression is in the stalls, and in the longer flush with which the pacer answers them.

### What failed in measuring

Two clusters side by side on that machine gave a p99 of 68 and 132 ms at best. When its host also withheld 9% of the time, both fell seconds behind. Twelve runs were lost to that, so only one cluster runs at a time.

## At b685edf3

This has [the changes to waits](../decisions/waits-on-the-new-judge.md), a checkpoint of 10 ms and a cheaper judge. It took three turns with bc6d8532, one cluster at a time, for 10 s after a ramp and 8 s. Both had the trace's probes.

| ms | p50 | p99 | Proven | bc6d8532: p50 | p99 | Proven | Aim |
|---|---|---|---|---|---|---|---|
| Loopback | 18, 17, 18 | **33, 34, 31** | 81 to 82% | 20, 18, 17 | 40, 32, 29 | 80 to 81% | 18 |
| `--network` | 47, 41, 41 | **115, 79, 63** | 49 to 50% | 52, 46, 46 | 250 (its towers ran late), 87, 95 | 49% | 40 |

**The regression is gone on one machine, and both aims are missed.** The stages are those of the run with the middle p99.

| Stage | Loopback: typical | Slowest 1% | `--network`: typical | Slowest 1% |
|---|---|---|---|---|
| In the tower's buffer | 8.3 | 9.8 | 12.1 | 12.8 |
| Sending: the trip | 0.0 | 0.7 | 1.4 | 2.1 |
| The rest of the node's burst | 2.1 | 5.0 | 4.5 | 4.6 |
| Measuring the clock, with its probe | 0.1 | 0.3 | 4.1 | 8.6 |
| Waiting for the partner's events | 0.6 | 1.7 | 2.0 | 5.0 |
| Raft and fsync | 1.6 | 4.7 | 4.1 | 6.0 |
| Waiting for the judge | 0.3 | 1.8 | 0.9 | 11.1 |
| Judging | 2.6 | 3.6 | 4.2 | 6.4 |
| A second replica | 0.4 | 2.3 | 1.3 | 3.9 |
| Saving the verdict | 1.5 | 5.5 | 3.6 | 9.2 |
| Delivery | 0.8 | 1.5 | 3.0 | 19.2 |
| In all | 18.3 | 36.9 | 41.3 | 88.9 |
| p90; p99, against the limit | 25 | 33, against 6 | 59 | 79, against 13 |
| Flush interval | 15 | | Mostly 20 | |
| Cores in use | 1.37 to 1.49 | | 1.45 to 1.60 | |
| Share of the time applying; writing the log | 58 to 61%; 29 to 33% | | 68 to 73%; 27 to 31% | |

The slowest no longer share one stage. In these two runs 52 and 83% of them met a collection, against 7 and 16% of all. Over loopback, p99 without a sync of over 4 ms was 28 to 29.
The network's run of 115 ms had one spell in which the judge's queue reached 65 ms, with no checkpoint or collection. We did not find its cause.

### With 40 towers to a connection

Commit 87dbfed4 ran three times for 8 s, after a ramp and 6 s. Both aims are missed here too.

| ms | p50 | p99 | Aim | Usual flush |
|---|---|---|---|---|
| Loopback | 12, 14, 13 | **24, 29, 28** | 15 | 10 |
| `--network` | 34, 39, 35 | **63, 77, 62** | 30 | 15 to 20 |

In five of the six, the pacer answered some stall with an interval up to three times as long, and in one of those that made most of the slowest 1%. We did not try a gentler answer.

### Between machines

Three nodes of four cores and a load machine of eight ran 64b703ee, NATS JetStream at a flush of 20 ms, and bc6d8532 in turn, for 12 s each. No finished run had a wrong or missed verdict.
**The hosts were starved,** so the turns are not alike. *Stolen* is the cores that the worst node and the load machine lost. Runs marked \* had towers over 10 ms late, and do not count. The load machine was replaced after the first turn.

| Turn | This build: p50, p99 | Stolen | NATS: p50, p99 | Stolen | bc6d8532: p50, p99 | Stolen |
|---|---|---|---|---|---|---|
| 1 | 218, 821\* | 0.7, 2.3 | 44, 85 | 0.4, 1.3 | 117, 279\* | 0.3, 1.5 |
| 2 | 47, 117\* | 0.2, 0.9 | 34, 80 | 0.2, 0.3 | 112, 343\* | 0.6, 0.5 |
| 3 | 123, 1,139\* | 0.7, 1.0 | 35, 154 | 0.7, 0.4 | 97, 378\* | 0.8, 0.9 |
| 4 | 90, 1,010 | 0.7, 0.7 | Did not finish in time | 0.6, 1.1 | Did not finish in time | 0.4, 1.1 |
| 40 towers to a connection | 47, 224\* | 0.2, 0.7 | | | | |
| A fixed flush of 30 ms, among variants, for 30 s | 52, 88 | 0.4, 0.5 | | | | |

**NATS was quicker in every turn.** Half an hour before, on other machines and without the narrower join, this judge gave 174 (and 815 to 4,500 in three more runs), NATS 142, and bc6d8532 171 and 198\*.

| Stage, in turn 2 | Buffer | Trip | Burst | Probe | Partner | Commit | Queue | Judge | Second | Save | Delivery | In all |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Typical | 15.4 | 2.2 | 2.2 | 4.0 | 2.3 | 6.0 | 0.6 | 4.3 | 1.0 | 5.0 | 4.2 | 47 |
| Slowest 1% | 23.9 | 4.2 | 4.4 | 5.2 | 3.9 | 8.4 | **48.8** | 6.3 | 0.3 | 10.1 | 9.8 | 125 |
| bc6d8532's typical, on those other machines | 20.3 | 1.8 | 2.5 | 6.0 | **9.4** | 8.0 | 1.0 | 5.8 | 3.4 | 6.6 | 3.3 | 68 |

The nodes used 1.7 to 1.8 of their four cores, applied entries 59 to 68% of the time, and wrote their logs 44 to 50% of it. The wait for closing measurements is gone.

**A node that loses 0.7 cores to its host makes this build fall a second behind, where bc6d8532 stayed under 0.4 s.** Its applier is then over 80% busy, with half the cores idle, and an entry takes 17 to 23 ms in place of 9.
In a profile of such a run, the applier spent 22% of the time on serial work, and we infer that it waited about 25% for workers whose cores were taken. Late frames have wide bounds too, which make more candidates and longer walks.

## What stands in the way

- **CPU for a flush.** p90 is the interval and about 10 ms, or 30 on the network. A p99 of 18 needs a flush of 7 ms, and 40 one of 10. A flush costs a node about 8 ms of CPU besides its events, which take 0.85 cores. At 10 ms over loopback, two cores fall behind.
- **That cost is spread.** At a flush of 15 ms over loopback, applying took 0.66 of 1.35 cores, reading senders 0.13, replies 0.08, delivery 0.10, and links, log, ledger and scheduler 0.05 to 0.07 each.
- **More cores do not help the judge.** Two workers are as quick as four, and one is only 15% slower than two, since a burst is a few milliseconds of work on memory that has left the caches.
- **Collections and slow syncs** each touch several percent of violations, and stop a whole node, so that previews cannot hide them.

## At fe7c551b

This has [the changes against the tail](../decisions/gentle-collections.md). Runs lasted 14 s, on a host that withheld nothing. A second run over loopback had a p99 of 39, of which half was one spell of slow syncs.

| Stage | Loopback: typical | Slowest 1% | Limit | `--network`: typical | Slowest 1% | Limit |
|---|---|---|---|---|---|---|
| In the tower's buffer | 6.6 | 10.2 | 2.0 | 11.0 | 10.5 | 2.0 |
| Sending: the trip | 0.0 | 0.0 | 0.0 | 1.4 | 1.6 | 3.9 |
| The rest of the node's burst | 1.8 | 2.1 | 0.7 | 4.5 | 5.2 | 0.7 |
| Measuring the clock, with its probe | 0.1 | 0.2 | 0.0 | 3.8 | 5.1 | 1.3 |
| Waiting for the partner's events | 0.5 | 1.7 | 0.0 | 1.8 | 2.5 | 0.0 |
| Raft and fsync | 1.2 | 3.3 | 3.0 | 3.7 | 6.1 | 1.8 |
| Waiting for the judge | 0.3 | 1.3 | 0.0 | 0.9 | **48.0** | 0.0 |
| Judging | 1.9 | 2.5 | 0.1 | 3.6 | 6.5 | 0.1 |
| A second replica | 0.3 | 2.8 | 0.0 | 1.1 | 3.4 | 0.7 |
| Saving the verdict | 1.2 | 2.9 | 0.5 | 3.1 | 5.9 | 1.1 |
| Delivery | 0.9 | 2.3 | 0.1 | 2.2 | 3.9 | 1.3 |
| p50, p90, p99 | 15, 21, **27** | | **6** | 37, 53, **89** | | **13** |
| Flush interval | 15, then 10 | | 2 | 15 to 25 | | 2 |
| Cores in use | 1.34 to 1.41 | | | 1.51 to 1.54 | | |
| Share of the time applying; writing the log | 53 to 56%; 26% | | | 68 to 73%; 28% | | |

A third of the slowest met a collection over loopback, where 52% had. On the network, one spell made 99% of them.

### The runs of 60 s

[docs/performance.md](../../docs/performance.md) has their p50 and p99. A probe of 4 s found the host calm, and it starved from the second run on. There was no time to repeat them, so **they cannot rank the builds.**
Only three runs lost under a second: this build's 36 ms over loopback and 55 on the network, and NATS's 31. So the day's changes show no gain in a whole run that we can tell from the hosts' differences.

| In order | Worst verdict, ms | Towers' lateness at p99, ms | MB |
|---|---|---|---|
| This build | 70, 198, 67 | 0.4, 5.1, 1.1 | 353, 357, 362 |
| bc6d8532 | 292, 177, 69 | 112, 6.1, 1.3 | 400, 379, 374 |
| 88b8e7a, which has no ramp or network | 11,305, 5,353, 213 | 1,055, 84, 3.9 | 1,864, 933, 412 |
| NATS | 87, 50, 64 | | 270, 246, 251 |
| This build, `--network` | 814, 85, 134 | 4.0, 0.2, 0.4 | 454, 355, 369 |
| bc6d8532, `--network` | 497, 155, 129 | 296, 10.1, 2.1 | 410, 392, 376 |

88b8e7a's first run left 3.6M violations with no verdict in 10 s. No other run missed one. We did not trace the kill that cost 486 ms, in a run that lost 10 s to its host, nor `peak`'s 930.

### What stands in the way

The figures for four cores and for a lighter load are of dd2160c0.

- **CPU, spread thin.** With four cores and a flush of 7 ms, p99 was 17 over loopback, on 2.3 cores. Two cores hold 10 ms at best. No function of ours has 4% of a node, and system calls and the scheduler together have a third.
- **No slack on the network.** The usual p99 is 49 at a flush of 20 ms, and 36 with four cores. But a node has only a quarter to spare, so a few slow tenths of a second make a queue, and one such spell sets a run's p99. A longer flush barely helps, since most of that work goes with the events.
- **The protocol.** A sixth of the load, at a flush of 3 ms, still takes 10 ms over loopback and 26 on the network. Of a typical 19 there, 10 are the burst, the probe and the two commits.
- **Lists** still cost more than in bc6d8532. Their join was a fifth of a node, against 3% for equal values.
