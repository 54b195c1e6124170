# Neighbours send to one node

## The problem

Nodes [take turns](taking-turns.md) with their clients' flushes, and clients were dealt out to nodes one by one. So two pairs in three had their processes on different nodes, and nearly all had a relay on another.
A verdict then waited for two or three turns, and met the worst delay of each. In a [trace](../measurements/waits-of-a-burst.md), 40% of violations over loopback were logged by a later run of the judge than their own frame's.

## The options

| Option | Result |
|---|---|
| A phase for each region, on every node | Each node then has three bursts and three entries a flush. Just two cost 0.15 cores more, and gained nothing. |
| The user gives each process one node | It is how we tried the idea: p50 fell from 56 and 58 ms to 48 and 50, at a fixed 30 ms. But a process then has no other node to fail over to. |
| Refuse a frame at the wrong node, as for another shard's | Where a frame is saved must not depend on one node's health. |
| **The node suggests, and the SDK may follow** | Chosen. The SDK already went back to its first node after a failover, so only the choice of that node is new. |

Each shard's part of the topology is cut in three, by the code that cuts it into shards. Nothing depends on the answer but speed, so nodes need not agree.

- Only a node with 100 connections suggests, and only to those with one process. A smaller fleet flushes every few milliseconds anyway.
- A link moves 1 to 2 s after it connects, and follows one suggestion in its life. Otherwise a new edge could turn the cut round, and move the whole fleet under load. After many changes, placement is at worst as random as before.
- It declines a node with over one and a half times as many clients as its own, in case only one region is running.
- It goes only to an address that it was given or redirected to. A fleet that knows the nodes by other names than they have in the cluster gains nothing.

## What it gains

Each pair of runs shared a quiet machine of 32 cores, side by side, for 7 to 15 s. The pacer chose the interval, which is in brackets.

| ms | p50, with | Without | p99, with | Without |
|---|---|---|---|---|
| `tidewell` (15) | 19.1, 17.3, 18.5 | 21.0, 20.5, 21.3 | 36, 29, 34 | 36, 33, 39 |
| `--network --ramp` | 45 (20), 49 (30) | 56 (30), 53 (20 to 30) | 75, 85 | 88, 82 |
| `--network` | 46 (30 to 20) | 53 (30) | 86 | 89 |
| `uneven --network --ramp` | 52 (20 to 40) | 60 (30) | 99 | 93 |
| `--network`, placed by hand (30) | 48, 50, 46, 47 | 56, 58, 51, 53 | 75, 81, 73, 81 | 92, 91, 76, 133 |

In one more pair the host starved the machine, and both sides fell over 10 s behind. The last two runs by hand were on a busy machine.

At the same interval a node uses about 0.07 cores less, since a pair is joined once a flush. **The median gains more than p99:** the slowest verdicts are those whose event came just after a flush, and they still wait a whole interval.
In `uneven` the pacer spent the saving on a step that it could not keep.
