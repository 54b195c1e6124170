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

## A load that begins

Clients that only send heartbeats flush every 3 to 5 ms. When their load began, the pacer took one to three windows of 100 ms to see it, and in those a node needed nearly three cores.
The backlog then outlasted the warm-up: with messages of 0.2 ms on the network, verdicts were 2.2 s behind after 5 s. At a fixed 40 ms there was no backlog at all.

The pacer now looks at the rate of changes every 10 ms. If that is four times what has been usual, it takes an interval in proportion to it, up to 40 ms, and comes down from there by measurement.
[An earlier try](pacer.md#what-failed) started every new load at an easy interval, and was kept there. This one counts as a guess, which is left after three windows. In the tests' model the backlog stays under 40 ms.

The pacer also took only nine tenths of the cores' time to be needed. But a node that is behind uses only 1.75 to 1.85 of its two cores, so that share was the wrong way round: it chose 20 ms at 1.7 cores, and each collection then left a queue. It now counts all the time.

## In step while the judge is busy

A busy rule is judged once a flush, when nearly all its members' frames have come. If the nodes [take turns](taking-turns.md), the first node's frames then wait two thirds of a flush for the third's.
So they now flush in step for as long as the judge is busy, which all replicas see at the same entry. Variants took turns every 600 ms within a run on the network, under [the trace](../../experiments/latency-trace).

| p50, and the usual p99, in ms | Taking turns | In step |
|---|---|---|
| 320 towers, messages of 2 ms, a flush of 40 ms | 86, 120 | **66, 96** |
| The same at 25 ms | 65, 90 | **52, 78** |
| 360 towers, messages of 0.2 ms, so not busy, at 30 ms | **43, 58** | 42, 63 |
| The same at 15 ms | **31, 41** | 32, 45 |

Two spare threads at 40 ms, which shorter intervals have, gave 68 and 99 in step, for 0.07 cores more. They stay off.

## One node with half its cores

A busy loop shared each core of the leader, at the model load with messages of 0.2 ms. p99 was 1,350 ms. We had expected the slow node to hold things up, but it lost its lead and its senders within a second. The harm came from the other two.

| Seen | Cause | Change |
|---|---|---|
| The healthy nodes took turns at calling themselves slow, and all 600 senders moved to and fro every 3 s, with their resends and an election each time. | A replica that is outpaced forgets its mean lateness. So the others compared themselves with a mean of 0. | It tells them that it is slow. |
| The second node sent its senders away whenever it was 0.3 s behind the first, which then became the slower. | Each replica went by the quickest other. | Only the last of the three turns senders away, unless a judge is a second behind. |
| A node that keeps up once it has no senders would take them back every 10 s. | Lateness is all that was measured, and sparing a node hides that. | All replicas apply the same entries, so the time that an entry takes compares their speeds. A node stays spared while it takes 1.5 times as long as both others. |

Our first form of the second let a node keep its senders, but not tell the others how late their frames were. The nodes' senders then drifted 2 s apart, and a node took 1.2 GB.

The slow node's memory stays near 450 MB. Its log waits on disk, and it copies a checkpoint whenever it is about 4 s behind.
