# Sparing a slow machine

## The problem

A replica lost its senders and its lead only at 0.3 s behind. One that was always 50 to 200 ms late kept them, and the copies and questions of other shards too. It also had its peers lengthen their flush interval.
A shard needs only two of its three, so none of that is needed. With 18 machines, some machine is always in that state.

## The design

Every 40 ms a busy replica notes how late it is: for how long it has lacked an entry that another had, or how late its own timer fired. The timer matters, since a machine that stands still for 30 ms sees nobody get ahead.
It keeps a mean over 2 s, in which no look counts for over 40 ms, and gives that with its progress. It is **slow** if its mean is over 6 ms and three times that of each other.

| A slow replica | How |
|---|---|
| Gives up the lead | As an outpaced one does |
| Sends its SDK clients away, if all its node's replicas are slow | The node is not ready. A client that finds no other is taken back after 1 s. |
| Declines copies, legs and pages | The caller comes back to it if no other answers, and remembers who stood in. It drops its sessions of copies, which would otherwise stay. |
| Wishes for no flush interval | |

It stays so for 10 s, since with less to do it seems to have recovered. That ends at once if another replica is away, slow, or much later, so **at most one of three is ever spared.**
A replica that is outpaced or not ready forgets its mean, and after a fault it has 2 s more to catch up. It would otherwise be spared on its return, and a second fault would send every client to the third node.

Remembering who stood in also mends an old waste. After any failover, each round of copies first asked the replica that lacked the session.

| Not built | Why |
|---|---|
| Lowering the 0.3 s | One checkpoint or collection would move every client, and a short freeze is not seen at all. |
| Moving each shard's senders by `Moved` | They would never come home. |
| Ending a slow node's HTTP streams | A reader with `curl` would lose its stream. Readers of [single shards](reading-shards-apart.md) go to the leader anyway. Followers that can move are [now told to](serving-a-flood.md#readers-of-a-slow-node). |

## What it gained

Nine machines of eight cores at 6M/s, one run each. Their hosts robbed one to five of them of 30 to 60%, and not the same in any two runs. These runs had limits of 4 ms and twice the others' mean.

| Shards | Without: p50, p99 ms | With |
|---|---|---|
| 12 | 122, 2,204 | 143, 618; 138, 756; 61, 1,023 |
| 6 | 229, 1,249 | 80, 300; 68, 467; **464, 3,752** |

In the worst run five of nine lost over half their time, so two shards' worth of replicas had no quick pair. Nothing helps then.
Those limits also spared a healthy leader three times while it lent checkpoints, at up to 0.2 s each, so we raised them.

On one quiet machine, two busy loops then shared the two cores of one node of three, under `tidewell` with 400 towers on one shard. Builds alternated, with the final limits, for 6 s a run.

| | p50 ms | p99 ms | Worst |
|---|---|---|---|
| Without | 18, 24, 20 | 46, 73, 48 | 55, 101, 63 |
| With | 14, 15, 11 | 25, 26, 22 | 44, 47, 38 |

Nine nodes with `--network` showed no gain at p99 (1.7 to 3.5 s without, 1.7 to 1.9 with). They were as late with no busy loops, most likely because the simulated network cannot carry nine nodes.
