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

## Where does the time go?

That run gave a p50 of 75 ms and a p99 of 207, on nodes that used 1.2 to 1.6 of their four cores. A commit took 16 to 25 ms, against 4 on the simulated network. Profiles show no reason, since waits are not in them.
Is it the bytes between nodes, TCP, the disk, the judge's queue or the pacer? A [trace](../../experiments/latency-trace) of each stage and each message on the same four machines should tell.

Four sets of machines answered that in turn, then which rule holds frames and how many workers should judge, what each change gains alone, and whether a second cue pays. Their hosts took 0 to 19% of a machine's time, and that changed within seconds.
So variants took turns every 600 ms within one run. A *usual p99* is that of the median spell, from one violation in 29.

| Stage, mean ms at a flush of 20 | Near p50 | Near p90 | Slowest 2% |
|---|---|---|---|
| Until the flush | 10.4 | 10.6 | 13.7 |
| Trip, and the rest of the burst | 3.8 | 4.8 | 8.5 |
| Probe and proposing | 4.1 | 4.7 | 7.9 |
| Commit | 5.1 | 5.7 | 6.8 |
| Queueing and judging | 3.2 | 3.8 | 5.7 |
| **Waiting for a later frame** | 9.1 | **32.9** | **70.5** |
| A second replica, and the verdicts' commit | 6.3 | 9.0 | 7.4 |
| Delivery | 3.4 | 4.7 | 5.9 |
| In all | 45 | 76 | 127 |

**We had suspected the links, and were wrong.** A small message took 0.8 to 1.4 ms, one of 75 KB 1.2 to 2.3, and a sync 0.5 to 0.8. TCP resent next to nothing, and its windows were wide.
The `commit` metric misled us, since it runs until the node's own judge has applied the entry. Checkpoints mostly took 3 to 10 ms.

### Frames that wait for a measurement

The tail was frames that got no [closing measurement](../decisions/closing-measurement.md), and so waited one to three more flushes. A verdict needs two or more frames. **The simulated network hides this,** since it has too little jitter:

| Share of coarse frames | Between machines, three runs | `--network` |
|---|---|---|
| Over 0.5 ms late, and so held | 72 to 80% | 28% |
| The cue was 0.5 ms quicker than the last few, which looks like a short freeze | 1.2 to 3.8% | 0.08% |
| The cue was over epsilon late | 0.2 to 3.0% | 0.1% |
| The frame was over epsilon late, and waited for its acknowledgement | 0.1 to 0.7% | 0.2% |

[Two changes](../decisions/closing-measurement.md#on-a-real-network) remove the second row's wait, and cut the last one's to a single flush.

| Flush of 20 ms | p99 of each spell, ms | Usual p99 |
|---|---|---|
| Neither | 94 94 94 94 105 112 112 115 115 134 | 108 |
| A frame of its own for the heartbeat | 59 70 70 72 89 106 108 111 134 135 157 | 106 |
| A closing measurement as an acknowledgement | 55 67 71 74 78 86 88 88 97 126 | 82 |
| **Both** | 58 58 60 60 62 75 99 113 125 225 | **68** |

The host was slow for the last four spells of each. On another set, with all three rules switched off, which is unsafe, the usual p99 fell from 85 to 52 ms.

### One slow machine

When a host took a tenth of one node's time, whole runs had a p99 of 0.1 to 0.6 s, though the other two kept up.

| How it held up the others | Change |
|---|---|
| It kept [the pacer](../decisions/pacer.md#a-slow-spell-on-one-machine) at 40 ms. | Shorter steps and bars |
| Once 2 MB behind, which is 150 ms, it held its senders' frames, as if the whole log were full. That kept it just short of the 300 ms at which they leave. For 2.4 s it was 160 to 380 ms behind, and p99 was 300 to 700. | A replica that trails the others holds only late frames. With busy loops on one node's cores for 3 s, on one busy machine, the worst verdict took 672, 717 and 693 ms without that, and 364, 570 and 256 with it. |
| Every node waits for its probe. That stage then took 10 ms, not 4. | None: it guards against [two nodes that pause together](../bugs/two-nodes-pause.md). |
| Its readers wait for its judge, until it is so far behind that they are served from another. That was up to 23 ms of the slowest 2% in three runs, and 212 in a fourth. | None. The committed batch has the whole verdicts, so they could be read from there. |

### What did not pay

| Change | Usual p99, without and with | Also |
|---|---|---|
| [The leader does not send a follower's entries back](../../experiments/no-echo) | 74, 69. With `--network` 84, 89. | 19 MB/s from the leader, not 27. No stage was shorter. |
| A late leader passes digests on after 5 ms, not 20 | 72, 69. With `--network` 87, 89. | A reader still waits for its own replica's judge. |
| Three workers on four cores | 69, 72. On another set 60, 59. | An entry took 3 to 14% less. Two workers were as quick as four, and one took 1.4 times as long. |
| A second cue at once, for a frame that is still unchecked | 71, 75. At a flush of 30, 89 and 93. | Its answer needs a burst and a probe of its own. |
| `TCP_QUICKACK` on the links | Not timed | See below. |

Every few seconds, one link from the leader fell up to 60 ms behind. We took that for BBR's probe of the round trip meeting a delayed acknowledgement, but it stayed with prompt ones.
Messages kept coming meanwhile, so we now guess that it is the tunnel's own congestion control. Only one follower is late then.

The first form of the change to the leader numbered proposals from a counter, which an election reset. The simulation at once found replicas with different logs. Hashes mended that, but 0.02 cores is not worth such a risk.

### All together

What do the changes gain in whole runs, by turns with the old code and NATS? Only those machines have the jitter that they address.
Runs lasted 15 to 20 s. The later build also has the other changes of those hours. Nothing was missed, wrong or uncertain.

| p99, ms | 2b82dd9b | With the changes made by then | NATS |
|---|---|---|---|
| Hosts took up to 19% of a node | 317, 106 | 133, 335 | 127 |
| Hosts took up to 16%, and 35% under NATS | 145, 605 | 368, 140 | 90 |
| All the changes. One node needed 1.7 times the others' CPU time. | 280, 539, 393 | 133, 126\*, 113 | 67, 68, 62 |

\* Its last progress line. The nodes had started late, and the script ended it.

**The target of 50 ms is still missed, and NATS is quicker.** The last set stayed at a flush of 40 ms for its slow node, which also served the main subscriber. At a flush of 20, three runs on other sets had 81 to 92 ms, and one 162.
On a calm host p99 is the interval and about 30 ms: 5 for the closing measurement's trip, and 25 in eight stages of 1 to 5. So 50 ms needs a flush of 15, and three nodes that all bear it.
The next step is to give a slow node fewer senders and readers, which are about a quarter of its work.

On one machine, with nodes of two cores, only these changes were switched off and on by turns. Any difference in p99 is within the noise.

| p99, ms | Without | With |
|---|---|---|
| `--network`, quiet machine. The median fell from 49 to 54 ms, to 42 to 48. | 103, 77, 84 | 86, 99\*, 68 |
| Loopback, quiet machine | 89, 36, 34 | 37, 72\*, 34 |
| `--network`, a machine too busy to make the load on time | 147, 119, 134 | 129, 114, 143 |
| Loopback, that machine | 70, 92, 96 | 297, 64, 78 |

\* The towers ran 14 ms late at p99.

The run of 297 ms was not traced. On the tests' model, a sudden overload leaves the same longest queue under both pacers.

## The last answer, at 5947345d

[The table below](#at-5947345d-on-the-old-judge) has every run. The two that count had a p99 of 165 and 134 ms, the third release 227 and 248, and NATS 68 and 100. **So the target is missed, and NATS is still quicker.**
One node lost 29% of its time to its host in the first run. The load machine lost 22 to 38% in every run that does not count, and in the one in which the third release fell behind. We should have exchanged that machine.
Our own time limit cut off the second run of NATS. Power was lost in one run only, once on each node.

## On the new judge

It holds no frame for a closing measurement, and followers now read a saved batch without their replica's judge. Is p99 then under NATS's, and where does the rest go?
One machine cannot say: it has no tunnels, and no host that slows one node alone. The same four machines are the fewest that can. [Where the time goes](where-the-time-goes.md) has the answer.

## At 5947345d, on the old judge

Three nodes of 4 cores, and 600 towers at 1.2M intervals/s on one machine of 8: `skewmon bench --cluster ... --ramp --warmup 10s`. The first three rows took turns on the same machines.

| | Length | p50 ms | p99 ms | Worst ms | Aim |
|---|---|---|---|---|---|
| `tidewell` | 60 s | 72, 49, 68\* | **165, 134, 688\*** | 271, 305, 1,230\* | p99 50, and under NATS's |
| The third release | 60 s | 144, fell behind, 164 | 227, over 10 s, 248 | 324, over 10 s, 403 | |
| NATS JetStream, which only stores. A third run was cut off. | 60 s | 30, 34 | 68, 100 | 268, 279 | |
| `--per-connection 50` | 12 s | 77\*, 38\*, 36 | **277\*, 133\*, 68** | 374\*, 206\*, 106 | p99 25 |
| The leader killed for 3 s | 14 s | 50, 242\*, 99\* | 221, 991\*, 405\* | **319, 1,570\*, 824\*** | Worst 150 |
| The leader frozen for 3 s | 14 s | 100\*, 261\*, 49 | 858\*, 1,320\*, 207 | **1,670\*, 1,900\*, 302** | Worst 300 |
| Each node losing power in turn | 50 s | 48 | 223 | **386** | Worst 150 |

In `tidewell`, 83 to 84% of alarms were real, 47 to 48% proven, and 94% of likely ones real. A node took 417 to 457 MB.
The last run does not count: it [missed 8 violations](../bugs/missed-at-the-start.md) as its cluster formed, before any fault; its cause was not known then. The others missed none.

A star marks a run whose towers ran late, and bold misses its aim.
