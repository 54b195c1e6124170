# Beside a starved node, the healthy two swapped their senders to and fro

A run between machines found that p99 rose from 137 ms to 0.8 and 1.8 s when a host took 20 and 35% of one node. On one machine, with a busy loop on each of the leader's cores, it was 1.35 s.

We expected the slow node to hold its lead or its senders. It gave up both within a second. But a replica that is far behind forgot how late it had been, and told the others a mean of 0.
Each of those then took itself for the slowest in turn, or was outpaced by the other. All 600 senders moved every 3 s, with their resends and an election.

Now only the last of the three sends its senders away, and it tells the others so. A busy replica is compared by what an entry costs it, and not by its queue. So a starved one stays spared until it has its cores back.
[The decision](../decisions/the-node-around-the-judge.md#one-node-with-half-its-cores) has the runs, and a first form that made things worse.

`TestAStarvedReplicaStaysSparedWhileItsEntriesCostMore` and `TestABusyReplicaIsNotSparedForItsQueueAlone` show the weighing. No test shows the swap itself, which needs the full load.
