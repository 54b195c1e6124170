# The node around the judge

With slow messages between the towers, the model load fills three nodes of two cores. This entry is about what is not the judge: the flush interval, the log's rounds, a slow node, and a restart.
Runs are from a virtual machine of 32 Ice Lake cores at 2.8 GHz, whose other half was busy. Its cores are about a third slower than those of earlier entries, and two runs of one build differ by up to a fifth.

## Where the rest of a node's time goes

`perf` on all three nodes for 4 s, with `bench --network --channels 4096`, so that there is little to try, at a fixed flush of 40 ms. A node used 0.93 cores, of which the judge took 0.36 and the kernel 0.28.

| Part | Cores | For each |
|---|---|---|
| Reading batches, and measuring their clocks | 0.066 | 13 µs a batch |
| Replies | 0.034 | 14 µs, with the client's side of loopback |
| Writing and syncing the log | 0.045 | 240 µs a round |
| Raft's messages | 0.062 | 330 µs a round |
| The ledger | 0.030 | |
| The applier outside the judge | 0.045 | |
| Subscribers | 0.057 | |
| The runtime's monitor thread | 0.059 | |
| Parking and waking threads | 0.060 | 3,000 wake-ups a second, of which timers cause about a third |
| Spinning workers; clock probes; collections | 0.014; 0.011; 0.007 | |

A flush costs a node about 8 ms of a core whatever it carries: half for its 200 batches, and half for its six rounds of the log. That is 0.2 cores at 40 ms, and 1.7 at 5.

We left those parts as they are. None is over 5% of the budget, and a node that is full spends almost nothing on the monitor or on waking threads.

| Not built | It could save, by the table |
|---|---|
| All periodic timers on one grid | 0.015 cores |
| A timer slack of 1 ms for the monitor, which needs a privilege | 0.05 cores, and none on a full node |
| No ledger while the judge is on time | 0.015 cores. But it takes a key frame to begin again, and is needed just when a lag begins. |
| Indexing verdicts off the applier | It shares a file with the verdict log, whose size each entry reads, so nothing would overlap. The applier's serial work is about a fifth of the judge's. |

What gained most was when the work is done, and where a backlog waits.

## A load that begins

Clients that only send heartbeats flush every 3 to 5 ms. When their load began, the pacer took one to three windows of 100 ms to see it, and in those a node needed nearly three cores.
The backlog then outlasted the warm-up: with messages of 0.2 ms on the network, verdicts were 2.2 s behind after 5 s. At a fixed 40 ms there was no backlog at all.

The pacer now looks at the rate of changes every 10 ms. If that is four times what has been usual, it takes an interval in proportion to it, up to 40 ms, and comes down from there by measurement.
[An earlier try](pacer.md#what-failed) started every new load at an easy interval, and was kept there. This one counts as a guess, which is left after three windows. In the tests' model the backlog stays under 40 ms.

**A cold start still costs 0.4 to 0.8 s of lag on this machine.** A node's first 220 MB took it 0.77 s of CPU in page faults, since the host supplies each page when it is first touched.
We did not touch them ahead. That would take an idle node from 50 to 270 MB, for a cost that only such hosts have.

The pacer also took only nine tenths of the cores' time to be needed. But a node that is behind uses only 1.75 to 1.85 of its two cores, so it chose 20 ms at 1.7 cores, and each collection then left a queue. It now counts all the time before it takes up a shorter interval.
At first it did so for leaving one too. With quick messages on loopback a busy spell then moved it from 15 to 20 ms, and p99 was 74 and 50 ms, against 47 and 42 for dd2160c0 in turn. Without that it was 52 and 54, against 62.

## In step while the judge is busy

A busy rule is judged once a flush, when nearly all its members' frames have come. If the nodes [take turns](taking-turns.md), the first node's frames then wait two thirds of a flush for the third's.
So they now flush in step for as long as the judge is busy, which all replicas see at the same entry. Variants took turns every 600 ms within a run on the network, under [the trace](../../experiments/latency-trace).

| p50, and the usual p99, in ms | Taking turns | In step |
|---|---|---|
| 320 towers, messages of 2 ms, a flush of 40 ms | 86, 120 | **66, 96** |
| The same at 25 ms | 65, 90 | **52, 78** |
| 360 towers, messages of 0.2 ms, so not busy, at 30 ms | **43, 58** | 42, 63 |
| The same at 15 ms | **31, 41** | 32, 45 |

| Tried likewise, in step with 400 towers | p50, usual p99, cores | Kept |
|---|---|---|
| A flush of 40 ms | 76, 112, 1.16 | Yes |
| 30 ms | 64, 102, 1.32 | When the cores allow |
| 60 ms, which could work off a lag sooner | 92, 136, 1.09 | No. All nodes would have to agree that they lag, for 6%. |
| Two spare threads at 40 ms, as shorter intervals have | 72, 102, 1.39, against 74, 108, 1.28 in that run | No |
| [A few verdicts wait for the flush's thousands](../../experiments/around-the-judge), which spares two rounds of the log | 76, 109, 1.26, against 75, 112, 1.27 in that run | No |

**One spare thread at 40 ms** did help the tail, and is kept. With none, a judge that overruns its flush holds up the node's reading, probes and messages, and every replica's next round waits for those frames. So p99 followed the slowest node.

| p50, the usual p99, p99, cores | No spare thread | One | Two |
|---|---|---|---|
| 450 towers | 78, 108, 140, 1.31 | **73, 106, 121, 1.35** | 75, 108, 153, 1.39 |
| 500 towers, with a long stall of the disk | 74, 108, 365, 1.33 | 75, 108, 245, 1.38 | |
| `peak` at 2.8M a second | 45, 70, 134, 1.07 | 42, 69, 86, 1.12 | |
| 480 towers on loopback at 15 ms | | 18, 31, 36, 1.25 | **17, 28, 34, 1.27** |
| Millions of events a second in a backlog | 3.0 | 2.8 | 2.7, all within the noise |

Replicas also took their checkpoints, of 13 ms, after the same amount of work, and so at first together. Each now counts a little differently. That was not timed alone.

The median verdict at 40 ms waits 21 ms for its flush, 2 on the way, 6 for the end of the burst, 6 for the clock's probe and the measuring, 3 for the other nodes, 6 for the commit, 19 for the judge, 6 to be seconded and saved, and 7 to be delivered.

## One node with half its cores

[A busy loop](../../experiments/around-the-judge) shared each core of the leader, at the model load with messages of 0.2 ms. p99 was 1,350 ms. We had expected the slow node to hold things up, but it lost its lead and its senders within a second. The harm came from the other two.

| Seen | Cause | Change |
|---|---|---|
| The healthy nodes took turns at calling themselves slow, and all 600 senders moved to and fro every 3 s, with their resends and an election each time. | A replica that is outpaced forgets its mean lateness. So the others compared themselves with a mean of 0. | It tells them that it is slow. |
| The second node sent its senders away whenever it was 0.3 s behind the first, which then became the slower. | Each replica went by the quickest other. | Only the last of the three turns senders away, unless a judge is a second behind. |
| A node that keeps up once it has no senders would take them back every 10 s. | Lateness is all that was measured, and sparing a node hides that. | All replicas apply the same entries, so the time that an entry takes compares their speeds. A node stays spared while it takes 1.5 times as long as both others. |

Our first form of the second let a node keep its senders, but not tell the others how late their frames were. The nodes' senders then drifted 2 s apart, and a node took 1.2 GB.

With those changes, healthy nodes that had little time to spare still called one another slow. There a difference of 5% makes a queue, and moving a node's senders only passed it on.
So a busy replica no longer counts the wait for its own judge as lateness. Its cost for each entry decides.

| 400 towers on the network with messages of 2 ms, in turn, for 20 s from 4 s after the loops began | p50, p99 ms |
|---|---|
| Calm | 52, 96; 49, 86 |
| The leader has half its CPU | 55, 97 |
| The node with the subscriber to everything has | 55, 120 |

The full load was more than this machine held even when calm. The slow node's memory stays near 450 MB. Its log waits on disk, and it copies a checkpoint whenever it is about 4 s behind.

## A short backlog stays in the log

The slow-message loads had two steady states. On time, nodes used 1.5 to 1.7 cores. Once behind, they never caught up, since each event then cost more.

A node began to hold prompt frames when its judge was 150 ms behind, and any eight streams with frames over 200 ms old did the same. Held frames are acknowledged only once judged, so the senders' windows of 250 ms closed,
the backlog moved into their buffers, and they drifted up to a second apart. The judge then had no rounds, and its walks met relays that were not yet saved.
A collection, a cold start or some clients changing nodes was enough to begin it.

| Where a backlog waits | Cost of an event | Kept |
|---|---|---|
| In the senders, admitted oldest first | Up to twice that on time, for walks | Past 0.75 s, as before |
| In the log, in the order of arrival | The same as on time, since the judge sees the same entries | Up to 0.75 s |

So frames are now held only once the judge or a sender is 0.75 s behind, or the outbox is nearly full. The SDK's window applies only to a process that is a second behind. Past 1.5 s frames are refused, as before.
A change of leader then showed as a jump of 5 MB in the backlog: each node proposed again all that it had yet to apply. It now leaves out what it has seen committed in order.
With 440 towers the judges then lagged by 300 ms for three seconds of a cold start, and caught up.

## After an outage

An earlier look had found that catching up used one core of two. It uses 1.7 to 1.85. In a replay on one core, the judge takes about 400 ns an event throughout, but live nodes applied anything from 1.3 to 2.9M a second.

| Seen, in `recovery --faults down` | Change |
|---|---|
| While all senders were on the first node to be ready, it ran at 2.5 to 2.9M a second, in 70 to 140 entries. Once they had gone home, that was 1.3 to 2.1M in 250 to 500 entries. Quick nodes ran dry, and fed the log six frames at a time. | A crowd's frames go to the log at most every 25 ms, and verdicts every 8. |
| Each client that went home resent two frames of 0.5 s, and fell behind the others. | A node says that it is behind while any of the shard's has a crowd, so clients stay. |
| The node with the senders sets the pace. If it also had the subscriber to everything, the other two were a quarter idle. | It gives way if an entry takes it 1.25 times as long as both others. |
| A quick node filled its idle log with its own senders' frames, though it was ahead. The last node had to apply those too, so they drifted over a second apart, and an overloaded cluster applied 0.3 to 1.0M a second. | It leaves the log idle while the last node is busy. They then stayed within 0.3 s, at 0.7 to 1.2M, which is about what the same nodes applied from the log. |
| Pings and their replies took about 0.15 cores there. | A client that waits its turn pings every 250 ms, not 100. It notices a frozen node that much later. |

After an outage of 20 s the cluster had been current in 31 s, and after one of 15 s it then was in 16 and 25 s. The machine's speed varied too much to say more.

A queue of 250 ms in the log, not 100, gave 2.5 to 2.9M a second, against 2.5 to 3.1M, and left senders further apart. It was not kept.

**The promised 10 s after 30 s down is still missed on this machine.** A restart takes 1.5 to 2.5 s: 0.5 to listen for a newer roster, 0.35 to elect, and the rest to replay from the checkpoint in fresh memory. The other 8 s would need 4.5M events a second, and nodes apply 2.3 to 3.1M.
Of a node's 1.75 cores the judge then takes 1.05, writing, indexing and serving verdicts 0.23, the log and the links 0.19, and collections, faults and waking threads 0.14.

Not built: acknowledging late frames before they are judged, so that the quicker two replicas set the pace. The slowest would be 32 MB behind within seconds, and then refuse to propose.

## Not measured

All of this is from one machine. Deep walks on three shards with the towers on five machines, and the 4.9 s of a growth from three nodes to nine, need more, and were not run again.
In one run of `failover` with 450 towers, the worst verdict took 83 to 102 ms when a node was killed, and 128 to 159 when the leader froze. The 494 ms of an earlier run did not come again.
