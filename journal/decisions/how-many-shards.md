# How many shards a new cluster gets

## The problem

Three nodes got one shard up to 2,000 processes, and beyond that one for each 350, as [the old judge had liked](../measurements/scale.md). At 2,000 towers [one shard fell behind twice](../measurements/where-many-shards-spend-time.md), and four held once of twice.
We also thought that an event cost three times as much on several shards: 0.8 to 1 µs, against 280 ns on one.

## That was the machines, and not the shards

The two figures came from different machines. On the same ones, of eight cores, an event costs about the same however many shards there are. Each row is one run of `scale`, with each node's figure, or the median of nine.

| Nodes | Towers | Shards | CPU for each event applied, ns | p50, p99 ms | Most that a host withheld |
|---|---|---|---|---|---|
| 3 | 1,200 | 1 | 1,039, 1,196, 1,452 | 43, 79 | 14% |
| The same | | 2 | 918, 1,101, 1,166 | 42, 115 | 23% |
| 3 others | 1,200 | 1 | 1,110, 1,359, and 428 on one that kept copying checkpoints | 165, 646 | 55% |
| The same | | 2 | 898, 983, 986 | 81, 285 | 28% |
| 9 | 3,000 | 3 | 1,450 | 79, 267 | 29% |
| | | 6 | 1,174 | 80, 300 | 50% |
| | | 12 | 1,299 | 61, 1,023 | 35% |

A lone shard's workers spin, which took 32% of its node's CPU. Several shards spend that on rounds and calls instead. The rest of the gap to 280 ns has three causes, which we did not separate:
these machines' cores are shared, their packets pass through a tunnel, and clock bounds of several ms widen every join and walk. With six shards, finding candidates took 17% of a node's CPU, trying and publishing them 12%,
decoding 13%, system calls 10%, the scheduler 7% and allocation 6%. No other part reached 5%.

## The choice

One shard is two thirds busy at 1,200 towers, so it is kept up to 1,500. Shards of 250 towers did worse than those of 500 and 1,000, so each now needs 500. The runs are few and noisy, and both limits are guesses within them.
