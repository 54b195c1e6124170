# Copies, answers and verdicts share a Raft round

## The question for separate machines

Does it pay to have those entries wait for one another, and for how long? On one machine a packet is cheap and clock bounds are narrow, so a shard asks almost no questions, and most of its entries are frames.
Nine nodes are the fewest on which a shard has several neighbours. The same machines also show whether [sparing a slow one](slow-machine.md) lowers p99, where growth loses its seconds, and what an event costs on one shard and on four.

## The problem

A shard committed 1,000 entries a second at a flush of 40 ms, of which 75 were its own frames. The rest were copies, answers and verdicts. Each round of Raft costs three syncs and about six packets, and a quarter of each machine went on packets.

## The change

Among several shards, those three kinds wait for a common *beat*, and are proposed together. The beat is a fifth of the flush interval, at most 8 ms, and none under a light load. A question whose events have yet to arrive is repeated no sooner.
They stay separate entries, so no format changes, and the fifth release can follow.

A call between nodes also took two writes, for its name and its request. It now takes one.

| Not built | Why |
|---|---|
| One entry for all of them | An entry costs little beside its round, and each proposer knows its own by its ID. |
| All calls to one node on one connection | A slow call would hold up the rest. Links already carry three times as many writes as calls do. |

## What it gained

Nine machines, one run each, while their hosts took a different 0 to 60% from each. So only the counts mean much. Each is of the median node.

| Load | Beat | Flush ms | Thousand packets/s | System calls, % of the machine | Commit ms | p50, p99 ms |
|---|---|---|---|---|---|---|
| 6M/s, 12 shards | The build before | 40 | 14 | 9.3 | 21 | 122, 2,204 |
| | None | 40 | 10 | 7.8 | 23 | 143, 618 |
| | An eighth, to 5 ms | 40 | 7.7 | 8.0 | 49 | 138, 756 |
| | A quarter, to 10 ms | 20 | 12 | 9.0 | 11 | 61, 1,023 |
| 6M/s, 6 shards | None | 20 | 6.7 | | | 68, 467 |
| | A quarter | 40 | 5.6 | 7.9 | 17 | 80, 300 |
| 9.6M/s, 12 shards | The build before | 40 | 7.8 | 13 | 324 | 8,196, 13,132 |
| | None | 40 | 3.9 | 8.8 | 78 | 809, 4,098 |
| | An eighth | 40 | 6.1 | 11 | 203 | 5,833, 10,183 |
| | A quarter | 40 | 4.4 | 7.8 | 21 | 190, 3,195 |

**That does not show the beat's own gain.** The pacer also spends what it saves on a shorter flush. We kept a value between the two that were tried.

On one quiet machine, nine nodes of two cores held six shards at 2M/s with `--network`, in three runs of 6 s in turn. The new build also has the single write, and spares slow replicas.

| | Cores of all nodes | p50 ms | p99 ms |
|---|---|---|---|
| Before | 10.8, 7.4, 8.3 | 823, 598, 596 | 2,228, 1,754, 1,875 |
| After | 6.6, 6.7, 7.2 | 490, 517, 529 | 1,626, 1,551, 1,727 |

The nodes were over half idle, so we take the simulated network for the limit. A smaller run of that kind had its packets 52 ms late.
