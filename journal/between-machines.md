# The main job between machines, with saved verdicts

## The question

What is the main job's delay on separate machines, beside NATS on the same ones, and when a node is killed, frozen or loses power?

One machine cannot answer it. `--network` simulates delay, but not what a packet costs in CPU, and it once hid a wait for probes. Closing measurements, cues, probes on demand and the allowance for a pause
have never run between machines. Nor can one machine lose power. Three nodes of four cores and one load machine of eight are the fewest that show this.

## The first answer, at 218c8632

The machines were shared AMD EPYC virtual ones, whose packets pass through tunnels that took 0.4 cores on each. Each row is one run of 12 to 20 s at 1.2M a second. Nothing was missed, wrong or refused.

| Flush interval | p50 ms | p99 ms | Cores of the busiest node | Towers late at p99, ms |
|---|---|---|---|---|
| The pacer's choice, 40 ms | 56 | 140 | 1.9 | 1.6 |
| Fixed at 30 | 68 | 622 | 2.1 | 17: does not count |
| Fixed at 20 | 87 | 592 | 2.1 | 30: does not count |
| Fixed at 15 | 49 | 101 | 2.2 | 2.7 |
| Fixed at 10 | 412 | 1,130 | 2.2 | 64: does not count |
| NATS, 20 ms | 24 | 55 | | |
| NATS, 10 ms | 27 | 174 | | |

**The target of 50 ms is missed, and NATS is quicker.** The pacer stayed at its longest interval with half of each node idle. Bounds were 5 ms wide, 84% of alarms real and 49% proven, which the simulated network foretells well.
On the busiest node the pairs took 28% of the CPU, the screen's joins 21%, system calls 13%, and adding frames 7%.

One more run of 68 s had a follower lose power, the other freeze, and the leader killed, each for 3 s. Nothing was lost, missed or wrong. **The worst verdict took 1.8 s,** against targets of 0.15 and 0.3.
The election took 64 ms. Most of the delay came after the verdict was judged, and the node that served the main subscriber fell so far behind that it copied a checkpoint. So we infer that a reader stays too long with a replica that lags.

## Asking again

Bursts, regions and the bulk sifting of candidates came after that run. Do they show between machines, does the pacer still leave half of each node idle, and where do the 1.8 s of a failure go?
The same four machines answer this, once to find what to mend and once on the final code.
