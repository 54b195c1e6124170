# Where a cluster of many shards spends its time

## The question

What limits nine nodes of eight cores on the new judge: computing, packets, the disk, or waiting for one another? Nine such nodes and their load need
over 130 cores, and one machine has neither the cost of a packet nor unequal hosts. Three nodes run beside them, to show what one shard bears.

Does [asking about relays](../decisions/asking-about-relays.md) beat copying them there, also with dense messages and hubs? It once failed only between machines.

After those changes: what do 3, 9 and 18 nodes hold, what does the loss of a machine cost, and how late are verdicts while three nodes grow to nine? The last needs nodes that share no cores with the newcomers.

## The machines

Shared EPYC virtual machines of eight cores, with round trips of 2 ms or more. Their packets pass through a tunnel that runs on their own cores. **Their hosts withheld up to 60% of a machine's time,** and
another machine's from one minute to the next. We started spare ones and chose the least robbed, but most runs still had a load machine that ran late, so that the benchmark does not count them.
Each figure is one run of 7 to 14 s, by [`benchmarks/machines/run`](../../benchmarks/machines/run), of `scale` with `--spread 3ms`. No verdict was wrong.

Build A is the first that asks about relays. B is ea40cefd, with the changes to workers below and a cheaper judge. C is 71eb758d with d644cedb.

## The rate, beside the limit

| Nodes | Shards | Intervals/s | Build | p50 ms | p99 ms | Towers late at p99, ms | Most withheld from a node |
|---|---|---|---|---|---|---|---|
| 3 | 1 | 2.8M | B | 35; 152; 1,913 | 81; 1,277; 2,165 | 5; 4; 4 | 4%; 20%; 37% |
| 3 | 4 | 2.8M | B | 36; 74; 84 | 114; 251; 210 | 57; 7; 2 | 10%; 38%; 33% |
| 3 | 1 | 4M | A; B | 3,688; 540 | 5,317; 1,215 | 74; 55 | 2%; 41% |
| 3 | 4 | 4M | A; B | 62; 1,579 | 139; 3,103 | 4; 451 | 1%; 18% |
| 3 | 4 | 5.6M | B | 605 | 2,052 | 33 | 14% |
| 3 | 4 | 7.2M | B | 936 | 1,529 | 203 | 21% |
| 9 | 6 | 4.8M | B; C | 57; 41 | 318; 106 | 218; 24 | 19%; 22% |
| 9 | 9 | 7.2M | Copying; A | 2,554; 71 | 12,804; 180 | 4,596; 112 | 7%; 11% |
| 9 | 12 | 9.6M | A, twice | 4,887; 95 | 8,147; 237 | 9,404; 70 | 30%; 31% |
| 9 | 12 | 9.6M | B, twice; C | 401; 102; 70 | 4,657; 738; 4,837 | 1,095; 34; 5,288 | 17%; 50%; 23% |
| 9 | 12 | 14M | B, twice; C | 2,636; 613; 156 | 10,576; 2,566; 3,824 | 5,538; 24; 4,461 | 22%; 22%; 26% |
| 18 | 24 | 19.2M | B | 249 | 2,251 | 1,661 | 40% |

**So 40M/s within 100 ms is missed by far, and was not tried.** Nine nodes keep up with 9.6M/s at a p99 of 0.2 to 0.3 s at best, and are at their edge at 14M/s. Two runs of C each [missed one violation at the very start](../bugs/missed-at-the-start.md#again-on-nine-nodes).

**The limit is about 30M/s on nine, and the links set it.** A node sends 31 MB/s for each million intervals a second that it takes, and a tunnel carries [47 to 192 MB/s](scale.md#what-limits-three-large-nodes) while all send. We count 100.
At the judge's roofline of 37 ns an event, on three replicas and with a tenth of copies, 72 cores could judge 590M/s. The least p99 on such a network is [13 ms](where-the-time-goes.md). So we are at a third to a half of the rate, and about 20 times the delay.

## What the nodes did

The median node, the one at 90%, and the highest. Shares are of the machine's eight cores.

| | Nine, 9.6M/s (C) | Nine, 14M/s (C) | Eighteen, 19.2M/s (B) |
|---|---|---|---|
| Computing, % | 34, 40, 41 | 44, 45, 46 | 41, 44, 46 |
| Sending and writing: its system calls, % | 10, 10, 11 | 10, 11, 12 | 10, 11, 13 |
| Sending: the tunnel and the kernel, % | 16, 18, 19 | 15, 17, 17 | 14, 17, 19 |
| Idle while it waits for the disk, % | 9, 10, 10 | 7, 8, 8 | 6, 9, 10 |
| Withheld by the host, % | 1, 10, 23 | 3, 8, 26 | 9, 22, 40 |
| Idle otherwise, % | 24, 31, 35 | 20, 23, 23 | 17, 23, 27 |
| CPU for each event applied, ns | 986, 1,066, 1,116 | 843, 877, 905 | 1,049, 1,168, 1,335 |
| Time that a replica spends applying frames, % | 45, 59, 65 | 62, 68, 69 | 52, 59, 65 |
| Entries a second, of four replicas | 4,260, 4,726, 4,731 | 3,099, 3,183, 3,187 | 1,834, 3,607, 3,655 |
| Thousands of packets sent a second | 17, 22, 23 | 13, 14, 14 | 12, 18, 22 |
| From an event to its node, mean ms | 40, 50, 56 | 72, 200, 323 | 64, 442, 561 |
| From there until applied, mean ms | 16, 30, 34 | 47, 106, 128 | 25, 113, 138 |
| The judge's lag at the end, ms | 4, 28, 73 | 74, 373, 1,306 | 9, 3,791, 5,080 |
| p99 by load machine, ms | 252, 301, 5,624 | 1,718, 1,868, 4,993 | 1,934, 2,320, 3,185 |

At 14M/s a node's CPU goes 34% to finding and trying candidates, 14% to decoding frames, 10% to system calls, 8% to calls between nodes with their legs, and 3% to subscribers. So merging verdicts is no limit yet,
though each load machine read only its own towers'. A typical verdict at 9.6M/s waits 40 ms for its flush, 16 for the commit and the judge, 18 for its partner's copy or an answer, and 7 for delivery. The flush is that long because the pacer finds the nodes busy.

**The last were last because their hosts robbed them.** At 14M/s and 19.2M/s the node with the longest lag is the one that lost most time. At 9.6M/s the last was a load machine that lost 62%. A node over 0.3 s behind loses its senders and its leads to its two peers, which then take up to 3.1M/s where the mean is 1.1.
With one such node of nine, 2.9 s behind, p99 was 237 ms. With five of eighteen it was 2.3 s. Every replica judges everything, so a robbed node cannot be given less. And one that is under 0.3 s behind keeps its senders, who are a ninth of all, and so sets p99.

## What each change gained

| Change | Before | After |
|---|---|---|
| [Asking about relays](../decisions/asking-about-relays.md), at 7.2M/s on the same machines | 1.66 saved for each sent, and over 10 s behind | 1.12, and a p99 of 180 ms |
| Among several shards, workers are woken only for a long burst, and do not spin. On the cluster, with other changes: | 14 to 24% of a node's CPU spun | Too little to show in a profile |
| The same alone: four shards on one node of a busy machine, two runs | 2.73 and 2.55 cores; p99 25 and 24 ms | 2.46 and 2.38; 17 and 19 |

What did not pay, at 9.6M/s on A: two workers for each of 12 shards gave a p99 of 333 ms, one for each of 18 shards 560, and three for each of 6 shards fell 3 s behind. One shard's entries are applied in turn, and it is full at 3 to 4M/s.
At 2.8M/s three nodes did best on one shard while no host robbed them, and far better on four when one did. At 4M/s only four ever held. The default of one shard up to 2,000 processes is probably too high now, but the runs are too few to move it.

## A machine lost, and six gained

At 7.7M/s on nine (B), one machine was cut off and lost its power. No change was refused and no verdict missed, and **the worst took 0.71 s.**

Three nodes grew to nine at 4.2M/s (B), in eight splits. Nothing was refused or missed. The three load machines that were on time saw **a worst verdict of 4.1 to 4.9 s, against an aim of 2.**
The first four splits cost at most 0.6 s. The delay came in two spells, and the first fits the move of a new shard whose receiver copied a checkpoint. It was not traced.

## What stands in the way

The first two have since been looked into: see [the cost of an event](../decisions/how-many-shards.md) and [shared rounds](../decisions/shared-rounds.md).

1. **A node spends 0.8 to 1 µs on an event, three times over.** Eighteen nodes would have to apply 7.4M/s each, and apply 5.1M at most. If the third replica only kept the log, it would need two thirds of that.
2. **A quarter of each machine goes on packets,** at any rate. A shard commits 1,000 entries a second. By their spacing, most are copies from each neighbour and answers, which could share one entry. Not built.
3. **Deep walks.** With `tidewell`'s towers on five machines, messages between those are slow, and walks take a third of a node's CPU. Even one shard then falls behind at 1.2M/s, and three shards far more, by asking or by copying.
