# Reading the shards apart

## The problem

One node pulled every shard's verdicts for a subscriber, decoded them, and wrote them as JSON with a cursor that names every shard. A model gives 290,000 alarms a second at 40M intervals.
That is 200 MB/s from one node, whatever the size of the cluster.

## Options

| Option | Why not, or why |
|---|---|
| Several subscribers, each filtered by process | It was the advice. Each still makes its node pull from every shard, a pair on a border comes twice, and there is no one cursor. |
| The client orders parents and children itself | It would repeat the node's rules for splits, restored splits, expiry and `now`, which took many bugs to get right. Every other client would have to as well. |
| A shard's stream takes on the shards that split from it | No interruption. But two splits can reach the client in the wrong order, and its cursor then has a hole that no released node can read. |
| One stream for each node, with several shards | Fewer connections only where nodes have several shards, and a failover must deal them out again. |
| **A stream for each shard, served only while any interleaving is right. Otherwise the merged stream.** | Chosen. Both start from the same cursor, so one way out serves for a split, a restore, a refusal, an old node and a firewall. |

A shard's stream has only that shard's place for a cursor, so readers who came from different cursors still share a feed.
`watch` puts the whole cursor back on each line, since any line must resume and explain. So its **output** still swells with the shards.

## When `watch` does it

- **Only from 1,000 verdicts a second,** and until 10 s after. An idle stream costs 33 signs of life a second, and a node takes 2,048 readers, so a crowd of quiet watchers must not each hold a stream for each shard.
- **Only once the node says so.** A reader that asked for `now` while a shard was down has a place there that the node mends later. Leaving at that time would give old verdicts, or 410.
- **Only after the holders have answered.** It asks them once a second beside the stream, so one that a firewall hides delays no verdict. A node of the fifth release does not know that request, and is passed over.
- **Only if it knows a node by its own address.** Senders have the same rule for proxies.

A holder that dies or freezes is left after 90 ms, as before. A moved shard is followed within a second, and served through its old node meanwhile.

## Numbers

Nine nodes and 12 shards, all on three cores with the reader. Each `watch` followed 1.08M stored verdicts from the oldest, three times in turn ([`experiments/fanout`](../../experiments/fanout)).

| | Merged | Apart |
|---|---|---|
| MB from the busiest node, on the connections still open | 757, 746, 731 | 100, 98, 136 |
| MB from all | The same | 581, 581, 594 |
| CPU of the busiest node, less the median node's, in s | 1.28, 1.37, 1.46 | 0.11, 0.21, 0.19 |
| CPU of all nodes, in s, of which idling takes up to 2 a second | 11.1, 12.7, 15.7 | 5.5, 8.2, 11.2 |
| Time, in s | 4.9, 5.5, 6.6 | 2.7, 3.7, 4.8 |
| CPU of `watch`, in s | 1.0, 1.0, 1.2 | **1.2, 1.5, 1.6** |

So merging took about 1.3 µs a verdict. At 290,000 a second that is 0.4 of a core, and the node's link would have given out first. A line is 540 bytes and not 690.
`watch` pays a third more, for a copy of each line and twelve connections.

Our first measure was of live load, with six nodes and 12,000 verdicts a second. The bytes showed the same, 50 MB from one node against at most 12. The CPU showed nothing, since the three cores were full either way.
Nothing here ran between machines.

## Is it exact?

`TestABusyFollowerReadsEachShardAtAHolderThroughSplitsMovesAndFailures` grows one node to seven under load, stops one and drains one. Each predicate's verdicts must be the merged stream's, also when resumed from six of the follower's cursors.

The benchmark's `failover` profile, on three shards at 3,000 verdicts a second, missed none in two runs each way. The p99 was 88 and 134 ms merged, and 139 and 93 ms apart.

In a trial, a secured cluster had three new nodes and one of the fifth release. One new node was frozen for 5 s, and another killed. `watch` gave the same 80,743 verdicts through a new node, through the old one, and afterwards. The old release explained a cursor that the client had put together.
