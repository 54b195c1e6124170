# A thousand towers

[Two runs with 948 machines](scale.md#the-runs-with-948-towers) had collapsed for lack of packets. That fault was reproduced and fixed. The next
run, with 997, failed in another way. [The last section](#at-5947345d-on-the-old-judge) has the newest results. Figures are single runs, and those from one machine
were taken at a load average of 15 to 45.

## What kept the network full

`benchmarks/scarce` puts a packet limit and a 20 ms queue on each side of each node. With 300 towers and 7,500 packets a second, the old code never
settled: 7,300 packets arrived at a node each second, 3,500 more were lost, only 600 to 1,400 frames came, and there were 300 to 1,300 dials and nine leaders.

| Cause | Change |
|---|---|
| A node asked for a flush every 5 ms, since it had cores to spare. TCP does not slow a flow that sends one packet a round trip. | The SDK stretches the interval by queueing delay and by silences. |
| A lost packet costs 200 ms, and the SDK dialled the other nodes after 65 ms. | Its patience, and the gaps between its dials, grow with the stretch. |
| Each tower's subscriber left after 120 ms of silence, and forgot that as soon as the next node said anything. Nobody had suspected them. | Their patience doubles while connections are short-lived. |
| In an outage, nodes sent subscribers away every 300 ms, and clients dialled each dead node five times a second. | A patient subscriber is kept longer, and a crowded client dials less often. |

| Run | Before | SDK changed | Subscribers too |
|---|---|---|---|
| 300 towers, 7,500 packets: p50 of the delay, and of the bounds | Most verdicts over 10 s late | 359 and 9.1 ms | 181 and 1.3 ms |
| 1,000 towers, 25,000 packets: dials a second at a node, after the kill | 4,200, 4,700 | | 250, 960 |
| The same: p99 with the kill | 8.1 s; 10.8 s with 2,436 missed | | 0.59 s; 2.8 s, with the generator 2.3 s late |
| The same with a queue of 40 packets | | | 1.9 s; 5% of packets were lost throughout |

The last change in the first table was measured with two nodes killed at 17,000 packets. Dials in the outage's second half fell from 2,500–2,700 to 1,200 a second
at a node, and the worst verdict from 9.4 and 10.1 s to 7.8 and 9.0 s. Raft's timing was left alone.

## Choices in the controller

- **Delay, not only loss.** A queue widens clock bounds long before it drops anything. Kernel timestamps and the reply's clock readings give the
  time in the network alone, so a busy node does not look like one. On loopback, three of about a million samples of `tidewell` counted as a wait.
- **In the client.** A node would have more samples, but hears nothing when it matters most.
- **A bound from the number of clients.** With 24 one-core machines, jitter alone raised p99 from 65 to 116 ms. So a reply now says how many
  connections the node has, and delay stretches the interval to at most 1 ms for each. That run was not repeated.
- **A queue that is always full looks like a long route.** The first simulation stuck there, losing 44%, because it let a lost flush simply vanish.
  With TCP's 200 ms wait after two losses it settles, as real TCP did with queues of 40, 200, 500 and 5,000 packets. The escape rests on that wait.
- **Failover on a good network.** Against test nodes, the next event was saved 19 ms after a kill, 67 ms after a freeze and 117 ms after a cut, as before.
  `failover` itself could not tell: at a load average of 65 to 90, the worst verdict of a phase took 33 to 588 ms before, and 148 to 625 ms after.
  On so busy a machine, stalls may count as silences and make a client more patient.
- The flag that fixed the least interval by hand became needless, and was removed.

## The run with 997 machines

Two rehearsals with 997 connections on 24 machines passed, audit included. Starting 1,000 machines took 12 minutes, and there was time for one run.

| Seconds into the load | What the nodes' counters showed |
|---|---|
| 2 to 4 | All 997 connected. 27,000 uncertain spans a second, for skew, at a quarter of the load. The rehearsals had none at that point. |
| 6 | 50,000 spans a second. The node that lost most time to its host fell behind, and its clients moved. Flushes were down to 3,000 to 5,000 a second at a node, with few packets resent. |
| 8 to 14 | The other two took 1.2M/s, but applied only two thirds of what that needs. An applied event cost twice the rehearsal's bytes between nodes. |
| 14 on | Leaders fell: a shard went through 16 terms. A node accepted up to 1,700 connections a second. The kill came at 25 s. |

So the network did not fill first this time. The evidence points to the towers' clocks, but the record that would prove it was not kept.

- Every machine set its clock by the first, which has one core and started last. 996 asked it at once, and one that had waited 2 s took the first
  answer, however slow. A model of that, with 5,000 answers a second, left clocks out by 21 ms at the median. Slewing undoes 0.5 ms a second.
  With turns, the same model gives 0.09 ms.
- On one machine, 997 towers at 1.2M/s on three-core nodes gave the same picture with skew, and not with wide bounds:

| `--spread` | `--delay` | Bounds | Uncertain | Bytes an interval | Mean commit | Nodes |
|---|---|---|---|---|---|---|
| 3 ms | 2.5 ms | 6 ms | 0 | 18.7 | 10 ms | Kept up |
| 3 ms | 7 ms | 17 ms | 0 | 21.2 | 8 ms | Kept up with the 0.96M/s that the generator made |
| 14 ms | 2.5 ms | 6 ms | 26% | 37.2 | 135 ms | Fell behind at 0.86M/s |

The rehearsals could not show this: 24 machines do not queue at the first. Still open are the detector's cost under wide skew, and
whether a tunnel with 997 peers leaves enough room for replication once the clocks are right.

Before the run, each machine opened a connection to each of its peers every 12 s, because that network delays the first packet to a peer after half a
minute of quiet.

## The runs in full

Each tower has a drifting clock, a connection and a subscriber, and tells its neighbours by UDP. The three nodes have eight cores. During the run one
tower pauses for a third of it, one clock steps by 50 ms for 2 s, and one node is killed for 3 s. Each column is one run.

| | 50 towers | 300 towers | 997 towers |
|---|---|---|---|
| Tower machines | 50 of one core | 300 of one core | 24 of two cores |
| Load | 0.1M/s on 64 channels, for 30 s | 1.21M/s on 4,096 channels, for 30 s | 1.21M/s on 4,096 channels, for 40 s |
| Nodes | One shard; a follower was killed | One shard; the leader was killed | Default settings, so two shards; a leader was killed |
| Flush interval | The node's choice | Fixed at 60 ms | The SDK's choice: 25 to 40 ms on average |
| Alarms | 1,194,451 | 603,580 | 126,855 |
| Proven | 1.2% | 0.24% | 8.5% |
| Wrong, or missed outside an uncertain span | 0 | 0 | 0 |
| Uncertain, summed over the pairs | 12 s | 18 s | 12 s |
| Width of the bounds, p50 and p99 | 2.7 and 5.6 ms | 4.0 and 9.5 ms | 5.3–5.5 and 14–17 ms |
| Delay, apart from the paused tower's pairs: p50, p99, worst | 20, 52, 137 ms | 180, 241, 349 ms | 187, 553, 2,875 ms |

The first two runs were made before the SDK [paced itself](../../docs/sdk.md#batching-and-failover), and the third at bf1997a. In the third, towers that share
a machine hear each other sooner, so more of its alarms are real. Its ranges are over the three parts of the audit.

With one tower on each of 997 one-core machines, the same code and flags **failed**. The towers made 1.21M intervals/s, but the nodes fell
behind during the warm-up, before any fault. Frames then waited 15 s on average to be sent, and the record was not audited.

| Until the nodes fell behind | |
|---|---|
| Proven | 1.5% of the 15,117 alarms that reached their towers in time |
| Width of the bounds in the first seconds | 12 ms at the median, and 5 to 45 ms by tower, among the 243 that could read theirs back |
| Uncertain | 8% of the time, for skew, in about 55,000 spans a second |

The likely cause is that the benchmark had set many towers' clocks wrong by more than epsilon. It now sets them in turns, but the run has
not been repeated.

## Wide skew

On one machine, two-core nodes held 997 towers at 1.2M/s with `--spread 3ms`, on 1.2 cores. With 14 ms they fell 4 s behind, and pairs took 60% of their time in place of 10%.
These are single runs on a shared machine, and only compare.

| Cause | Change | By itself |
|---|---|---|
| An early message made its event odd for all of the receiver's pairs, so hardly any pair could take a slab. | It is odd only for the pair with its sender, if the partner's clocks are measured. | A fast hub that is in no pair cost its neighbours 46 steps in place of 6, and now at most 7. `BenchmarkTowers/skewed` went from 3.5 to 2.5 µs an interval. |
| Once [every chain was followed](../decisions/chains.md), a pair that direct messages had already put in doubt searched its relays at each receipt. Wide bounds stop such a search late. | The search begins after the newest direct early message, since no older chain can add to it. | That benchmark's searches took 74 s of CPU, 19 s when counting the messages before the receipt, and 5 s with its own too. |

With `--towers 400 --rate 1215 --channels 4096 --spread 14ms --network --per-connection 10 --cores 3`:

| Build | p50 | Cores a node |
|---|---|---|
| 14f0e36, with the first change | 0.6 s | 1.7 |
| 632cdd7, which follows every chain | Over 10 s | 2.3 |
| 9e70e5a, with the second change | 1.0 s | 2.1 |

So this load is **still not held** on small nodes. What is left:

- A pair in a skew window steps through every event. To skip them exactly, one must know which dispute is open afterwards, and that turns on the clocks at both ends of each message.
  Within one frame's clocks it seemed to save only about half of the steps, and was [built later](../decisions/calm-path.md#skewed-fleets).
- The slowest tower of a neighbourhood has only early stamps, all with their times. It is then not taken for an SDK, and its chains are followed while saving, on one core.
  Telling it apart halved that work. That was dropped, because it would also exempt other measured clients from a search.

The referee reports about two in 1,000 true violations as missed in such runs. We read three back. Each pair's clocks were just over epsilon apart, its intervals failed test 2 by under 60 µs,
and the time was `clear`. Where we worked it out, the pair's range was wider than epsilon, so the contract takes the declaration on trust. An audit of that record found no fault.

## 300 machines again

The two runs were at 14f0e36. Each node's counters were logged every second.

| | Clocks within 3 ms | Spread over 14 ms |
|---|---|---|
| Flush interval that the nodes asked for | 10 to 15 ms, and 30 ms with two nodes | 20 to 30 ms |
| TCP segments into a node, a second | 38,000 to 52,000 | 29,000 to 44,000 |
| Violations, and uncertain spans, a second | 19,000 and under 10 | 10,500 and 5,400 |
| Elections | One, for the kill | One, for the kill |
| Most memory on a node | 462 MB | 550 MB |

In the first, the others had a new leader 23 ms after they lost the link, and the killed node had replayed its log and taken clients again within about 3 s of starting.
The audit took 70 s on the three nodes. It agreed with all 958,273 alarms, of which 352 were proven and 88,895 likely, and rightly found no alarm for 833,153 near pairs.
The p99 was 241 ms before the first release, with a flush interval fixed at 60 ms.

Towers on these machines heard 0.46 stamps for each change, against 3 on one machine, which is probably why wide skew cost them so little. As before, each machine opened a connection to its peers every 12 s.

**1,000 machines were not run on this code.** They were started, but the load's start time had passed when its command reached them, and the budget allowed no second try.
An audit of a cluster that has no events used to pass, and is now refused.

## Six hundred machines

A thousand machines were started for this code, and no run was made on them. They idled for some minutes, and the run's fixed start time had then passed before its command reached them.
They were released before that was noticed, and there was no budget to start as many again. The start time should come from the machines: the next run took it from the first node's `process_start_time_seconds`.

That run had 600 towers, the model user's number, and held. Its p99 was three times that of 300 machines, and its bounds 40% wider. The flush interval was mostly 30 ms,
and 40 after the kill. The nodes used two of their eight cores, so we suspect their tunnels, which had twice the peers. The towers' own generators ran 84 ms late at p99. Neither was traced.

## A thousand processes

Do 1,000 separate tower processes hold 1.2M/s through a pause, a skew spike and a leader's crash? On one machine the towers are goroutines that share a scheduler, a clock and their mail.
As processes they send about 7M messages a second by UDP, which 32 cores cannot carry beside three nodes. Three nodes and 22 machines of about 45 processes each should.

At 2b82dd9b they held it, in one run of 30 s with all three faults: p50 277 ms, p99 1,380, worst 3,640. The audit found none of 276,129 alarms wrong, and none missed outside an uncertain span.
The towers themselves ran 164 ms late at p99, so the benchmark does not count the run. Bounds were 15 ms wide. The default gave two shards, which saved 1.6 events for each sent, and took up to 980 MB.

At 5947345d, with one shard, [three runs](#at-5947345d-on-the-old-judge) had a p99 of 454 to 811 ms in half the memory. They were on other machines, so the gain is not of the shards alone.

## Figures before the second release

These are the runs that the sections on 300 and 600 machines refer to.

| 1.21M intervals/s on 4,096 channels | 600 towers, for 40 s | 300 towers, for 40 s | 300 with clocks spread over 14 ms, not 3, for 24 s |
|---|---|---|---|
| Commit | 35fca59 | 14f0e36 | 14f0e36 |
| Delay, apart from the paused tower's pairs: p50, p99, worst | 69, 375, 729 ms | 39, 109, 250 ms | 52, 113, 202 ms |
| Alarms, with those of the warm-up | 507,812 | 958,273 | 357,963 |
| Wrong or missed, by an audit of the whole record | 0 | 0 | Not audited |
| Proven | 0.12% | 0.04% | 0.04% |
| Likely | 17% | 9.3% | |
| Width of the bounds: p50, p99 | 8.0, 21 ms | 5.7, 14 ms | |
| Time that was uncertain | 0.02% | 0.03% | 32% |
| Cores busy on a node | 2.0 | 2.1 | 2.6 |

## At 5947345d, on the old judge

Commit 5947345d, on [shared virtual machines](../../docs/scale.md). The towers ran on 22 machines, and three nodes had one each, all of 8 cores. Each tower has a drifting clock, a connection and a subscriber, and tells its neighbours by UDP.
In each run of 30 s, one tower pauses for 10 s, one clock steps by 50 ms for 2 s, and the leader is killed for 3 s.

| On 4,096 channels | Three runs |
|---|---|
| Delay at p50, apart from the paused tower's pairs | 112, 108, 126 ms |
| At p99 | **454, 539, 811 ms** |
| Worst | 1.4, 1.6, 2.1 s |
| The towers' own lateness at p99, for which the benchmark counts none of the runs | 70, 70, 214 ms |
| Wrong or missed, by an audit of all 712,089 alarms | 0 |
| Proven; likely | 1.2 to 1.4%; 23 to 24% |
| A node's cores; memory | 2.3 to 3.0; 466 to 477 MB |

States last under 1 ms here, and bounds are 8 to 9 ms wide, so go by [`likely`](../../docs/clocks.md#likely-violations). Separate machines share no true clock, so the audit applies [the four tests](../../docs/verdicts.md#what-counts-as-a-violation), and cannot say which alarms were real.
Earlier builds were run with [a machine for each of 600 towers](#figures-before-the-second-release).
