# The final figures between machines

## The questions

1. Is the main job's p99 under NATS's between machines, and how do the fifth and the first release do there? Three nodes of four cores and a load machine of eight, for 60 s a run, in turn.
2. What do 3, 9 and 18 nodes of eight cores hold, now that [a slow machine is spared](../decisions/slow-machine.md) and [entries share rounds](../decisions/shared-rounds.md)? Eighteen and their load need over 30 machines.
3. What does the loss of a machine's power cost at 80% of the peak, and how late are verdicts while three nodes grow to nine?
4. Do 1,000 separate senders with drifting clocks hold the model load on the new judge? They need about 22 machines for their messages.

One machine has neither the cores, nor the cost of a packet, nor a power to lose, and its simulated network cannot carry nine nodes.

## The machines

Commit fe7c551b, on 45 shared EPYC virtual machines, with round trips of 2 ms or more through tunnels that run on their own cores. Their hosts withheld up to 70% of a machine's time, and another machine's from minute to minute.
We picked the least robbed before each run, so these figures are better than a random choice would give. The main job ran on its own four machines while the curve ran on others, perhaps of the same hosts.
No run had a wrong verdict or a refused change. The benchmark cannot see a miss between two load machines, and only the 1,000 senders were audited. A star marks a run that it does not count, as the towers ran over 10 ms late.

## The main job

Three nodes of four cores, 60 s a run, in turn. The fifth release's nodes had this one's load, and the first release its own.

| | p50 ms | p99 ms | Most withheld from a node, % | A node's cores |
|---|---|---|---|---|
| This release | 79, 125, 61 | 1,064, 1,638, 419 | 24, 13, 8 | 1.7 to 1.9 |
| NATS, flush of 20 ms | 33, 49, 29 | 69, 127, 123 | 6, 18, 9 | |
| bc6d8532 | 137, 129, 162 | 286, 258, 344 | 14, 20, 22 | 1.6 to 1.7 |
| This release, 40 towers a connection | 42, 53, 39 | 108, 186, 112 | 9, 17, 11 | 1.7 to 1.8 |
| 88b8e7a | Over 10,000\*, three times | | 11, 8, 9 | 2.1 |

**Both aims are missed, and p99 is worse than the fifth release's in all three turns,** though p50 is better. The tail comes in spells of 5 to 25 s. We infer that the judge is then behind on two nodes at once, since one alone delays no verdict.
It is 60 to 75% busy at the best of times, so it works a stall off slowly. A third of each node's cores idle meanwhile, and packets take a fifth.

In two of the runs each node was spared at some time, and the lead moved up to six times. **We do not know whether sparing helps or harms here.** It gives two nodes half as many connections again, and no build without it ran.
The release before sparing had such a tail too, at 117 to 1,139 ms. In the first run the slow node copied seven checkpoints from the leader.

Not in the table:

- A first turn, on nodes that lost 11 and 57% and a load machine that lost 38%: p50 1,068, p99 4,119\*. We stopped and picked again, by five trials of 8 s after a short warm-up, whose p99 was 986\*, 1,468\* and, on eight cores, 1,248\*, 1,793\* and 140.
- One turn of 30 s on four of the eight cores of larger machines, which leaves the tunnel its own: p99 177, against 70 for NATS and 391 for bc6d8532, and 105 with 40 towers a connection.

## The curve

Nodes of eight cores, `scale --spread 3ms --subscribers 4`, default shards, 10 s a run.

| Nodes | Shards | Intervals/s | p50 ms | p99 ms | Towers late, ms | Most withheld from a node; a load machine, % | ns an event |
|---|---|---|---|---|---|---|---|
| 3 | 1 | 2.4M | 32, 31, 34 | 54, 46, 57 | 2, 2, 1 | 3, 5, 3; 2, 2, 2 | 1,270 |
| 3 | 4 | 4M | 45, 112, 42 | 123\*, 1,291\*, 93 | 11, 255, 7 | 5, 36, 3; 34, 31, 15 | 840 |
| 3 | 4 | 5.6M | 88 | 874\* | 115 | 9; 28 | 690 |
| 9 | 6 | 6M | 61, 53, 57 | 755\*, 159\*, 2,002\* | 708, 77, 2,154 | 26, 24, 29; 47, 46, 51 | 1,290 |
| 9 | 9 | 9.6M | 77, 73, 73 | 2,206\*, 322\*, 2,607\* | 2,636, 166, 2,570 | 18, 16, 17; 59, 51, 43 | 1,010 |
| 9 | 12 | 14M | 455 | 4,653\* | 4,538 | 24; 53 | 880 |
| 18 | 6 | 8M | 1,460 | 6,423\* | 1,638 | 62; 48 | 2,320 |
| 18 | 12 | 12M | 85, 93, 66 | 3,369\*, 889\*, 881\* | 228, 797, 830 | 39, 70, 26; 40, 45, 49 | 1,300 |
| 18 | 18 | 19.2M | 129 | 7,897\* | 1,854 | 39; 49 | 1,060 |

At 19.2M/s, 2,797 violations had no verdict within 10 s. No other run missed any. Once at 9.6M/s, and at 14M/s, the towers made 3% less than their load. Where the replicas kept up, they saved 1.09 to 1.12 events for each one sent.

**40M/s was not tried,** since nothing near it held. Eighteen nodes did worse at 19.2M/s than [the one earlier run](where-many-shards-spend-time.md), on other machines and 24 shards. Whether [fewer shards](../decisions/how-many-shards.md) harmed that run, or the one at 8M/s, is not known.

| Miss | What stands in the way |
|---|---|
| p99 on nine nodes | Mostly the load. In each run a load machine lost over 40%, and p99 follows its lateness. Without that lateness, the worst machine's p99 at 6M/s was 603, 167 and 165 ms. |
| p99 on eighteen | Ten to twelve of them were spared at some time, and a shard can spare only one of three. In the one run that we read, two leaders that were not robbed were also 1.4 s behind, while they committed 7,000 to 8,000 answers a second. Late load machines widen the bounds, so we suspect [the questions](../bugs/questions-outrun-answers.md). |
| The rate | A node applied at best about 6M events a second here. 40M/s needs 7.4M on each of eighteen, with no host robbing two of any three. The tunnel and system calls take a fifth of each machine, where they took a quarter. |

## A machine loses its power

Nine nodes at 7.7M/s, which is 80% of what they keep up with. One was cut off, and lost its power a second later. Nothing was missed or refused.
The worst verdict took **0.91 s\* and 1.56 s\*,** against an aim of 1. In the second run another node lost 42% to its host. It was not tried on eighteen.

## Three nodes grow to nine

| Intervals/s | What happened | p50, p99, worst ms |
|---|---|---|
| 3M | Two splits and two moves | 50, 491, 1,240\* |
| 4.2M | Two of four shards moved | 76, 5,210, **9,921\*** |
| 4.2M | The same | 60, 1,872, **4,159\*** |

So the aim of 2 s is met only with room to spare. In the worst run the three were 0.4 to 0.7 s behind before the others were added, and went on falling behind until the moves were over. Both shards moved at once, to six newcomers.
The other run's spell came some 20 s after the nodes were added, and was not traced. So [seating newcomers later](../decisions/late-newcomers.md) has **shown no gain at 4.2M/s,** where the release before took 4 to 5 s.

## A thousand senders

997 processes with drifting clocks on 23 or 24 machines, at 1.2M/s for 40 s, with a paused tower and a stepped clock, against three nodes of eight cores. No leader was killed.

| | p50, p99 ms | Towers late, ms | Median bounds, ms | Most withheld from a node |
|---|---|---|---|---|
| This release | 392, 9,118\* | 445 | 15 to 18 | 44% |
| This release | 1,270, 8,376\* | 382 | 9 to 11 | 1% |
| bc6d8532, on the second run's machines | 5,145, 9,880\* | 682 | Not audited | 3% |

The audit found none of 750,109 alarms wrong, and none missed but 530 in or beside an uncertain span. But **verdicts were many seconds late,** and in the first and last run some events were not saved within 10 s of the end.
The towers' machines lost up to 67%. An event took 1.3 to 2.8 s on average to reach its node. [An older run](thousand-towers.md#at-5947345d-on-the-old-judge) on better machines had a p99 of 0.5 to 0.8 s.
The fifth release did no better here, so we blame the machines first. We did not trace it.
