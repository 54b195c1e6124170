# Placing processes and shards

## The problem

A predicate needs the events of all its processes in one detector. Every edge that crosses two shards therefore costs a copy of one
process's whole stream, saved and decoded three more times. Shards must also be of a size, since each runs on one core.

## Processes on shards

Copies per process, with the fullest shard's predicates against the mean in brackets. These are counts from the graphs, not timings. The
table comes from `experiments/placement`.

| Graph | Shards | Hash of the name | Strips | Bisection (chosen) | Bisection, owner by hash of the edge |
|---|---|---|---|---|---|
| 600 hexagons | 3 | 0.89 (1.12) | 0.09 (1.04) | 0.09 (1.05) | 0.13 (1.01) |
| 600 hexagons | 16 | 2.49 (1.38) | 0.59 (1.06) | 0.32 (1.25) | 0.47 (1.06) |
| 20,000 hexagons | 36 | 2.75 (1.27) | 0.21 (1.01) | 0.09 (1.05) | 0.13 (1.03) |
| Siemens 1 interference: 506 cells, 13,817 edges | 3 | 1.00 (1.02) | 0.51 (1.27) | 0.52 (1.17) | 0.98 (1.03) |
| The same | 6 | 2.46 (1.31) | 1.17 (1.25) | 1.11 (1.28) | 2.01 (1.03) |

- *Hashing* nearly quadruples the work at 36 shards, which rules out linear scaling.
- *Strips* line the graph up once, from one far end to the other, and cut the line into equal parts. They get thin as shards multiply.
- *Bisection* lines up and halves, and repeats in each half. For 20,000 towers it took 0.17 s, once, and the plan is 223 KB.
- Giving each border to *one* of its two shards saves a third to a half of the copies, against choosing an owner edge by edge. It costs some
  balance of predicates. Copies were judged dearer: each is saved, decoded and labelled, while a predicate only compares.

A dense real graph has no short borders, and gains little from more than three shards. No refinement pass, such as Kernighan and Lin's, was tried.

A process's weight is its degree plus six. Rates would be better, but nobody knows them when a cluster is founded.

## Hubs

Three hubs with 300 random neighbours made every tower look near every other. The copies for each process rose from 0.09 to 0.89 (600 hexagons, 3 shards, with
two hubs on one of them) and to 0.62 (20,000, 36 shards). The graph is now cut without its hubs, each hub joins a shard that has the fewest, and a hub's pairs
belong to its neighbours' shards. That gives 0.09 in both cases. It counts only the copies for edges. Relays through hubs make
each shard copy nearly everything ([cross-shard.md](cross-shard.md#hubs)), so by default a shard must be larger than the hubs' surroundings.

## Homes never change

This held until shards learnt to [split](splitting.md), which is now the one way in which they do.

Moving a process means moving its history, and fencing its stream between two logs while it keeps sending. Even placing a *new* name
beside its neighbours has a race: its first frame can reach the hashed shard just before the new rules do. So the plan is made once, later
names are hashed, and a predicate's owner is a function of the homes alone. No rule change can then move a predicate, so its verdicts stay
in one log and in order. The price is that a cluster seeded with a toy topology gets the hash column above, and that the shard count is fixed.

## Shards on nodes

Load is evened out one level up, by moving whole replicas, which Raft already does safely.

- Adding or draining a node evens out the *counts*, moving as few replicas as that takes.
- Every two minutes the control shard's leader reads each shard's rate of events. If a node bears over 1.25 times the mean, one swap is
  made, provided that it cuts that load by a tenth. A swap keeps the counts even, so the two rules do not undo each other. The thresholds are
  judgement, and have not been tuned on a large cluster.

### Does it trigger?

It never had in a benchmark. The balancer took its first count after one period and compared after a second, so nothing could move in under four minutes, and a
count that failed cost two more periods. It now counts at once, and again a second after a failure. Two more reasons were no faults: `uneven` deals its rates
at random, so its shards differ little, and its hubs are copied everywhere.

The trial that shows it has six nodes, four shards and `--rebalance 4s`. Two shards hold 75 separate pairs each, and two hold a clique of 30, which weighs
the same in the plan. Every tower makes 1,000 changes a second, and the two busy shards start on the same three nodes.

| | Events a second at each node |
|---|---|
| At the start | 360,000 on three, and 72,000 on three |
| After three swaps, within 15 s | 216,000 on all six |

All 15,923 alarms were right, none was missed or repeated, p99 was 18 ms and the worst 106 ms. Nothing moved after that.

## Founding

The first design let shard 0 form from the first three `--peers` and then commit the roster. Three new nodes whose addresses sort first
would have founded a second cluster. Now a roster is made only when every listed peer says that it has none, and Raft groups start only from a roster.
