# The model load with slow messages

The benchmark's towers used to reach each other in 0.2 ms, even with `--network`. Real messages cross the same network as the events.
An independent study of the sixth release, dd2160c0, found that the model load was held only while they were that quick.

## What the study measured

Each cell has its runs in order. No verdict was wrong in any run. On one machine, nodes had two cores, and runs lasted 20 to 30 s.

| p99 ms | dd2160c0 | bc6d8532 |
|---|---|---|
| Loopback | 37, 26, 27 | 42, 33, 27 |
| `--network`, with messages of 0.2 ms | 57, 60, 59 | 77, 68, 62 |
| With messages of 2 ms | 8,561, 4,628, 2,284 | Over 10,000 in all three |
| That on 512 channels | 80, 64, 45 | 287, 90, 60, on a starved host |
| `--sites 6` | 10,183, 9,839, 7,303 | |

On separate machines, nodes had four cores, and runs lasted 30 s.

| dd2160c0 | Towers on one machine | On six |
|---|---|---|
| p99 ms | 137, 1,782, 832 | 18,727, 7,078, 19,481 |
| Events applied a second, of 1.2M | All | 0.6M, 1.1M, 0.7M |
| The applier is busy | 54, 61, 57% | 87, 81, 85% |
| Causal walks, of a node's CPU | 7% | 27 and 42% |
| Most that a host withheld from one node | 3, 35, 20% | 35, 10, 28% |

There are two problems. With 2 ms everywhere, violations rise from 50,000 to 214,000 a second, of which about 100,000 are true. With slow borders, a walk floods the quick side, in search of a way across that is not there.
And one slow node of three set everyone's p99, though two are a quorum.

The study also cut the power under the model load: to one node, to another, and twice to all three. All 110,655 events that HTTP senders had been told were saved, and all 16,151 verdicts that a subscriber had read, were the same afterwards.
None of 3,970,566 true violations was missed, but 3,664 lay in needless `skew`.

## Where the time went, before

This is commit 9ccc5436, by [the trace](../../experiments/latency-trace), on a virtual machine of 32 EPYC cores whose host withheld under 0.2 s. Each is one run of 8 s. Stages are means in ms.

| Stage | 2 ms: typical | Slowest 1% | Six sites: typical | Slowest 1% | 2 ms on four cores: typical | Slowest 1% | Limit |
|---|---|---|---|---|---|---|---|
| In the tower's buffer | 153 | 182 | 227 | 180 | 17.1 | 18.0 | 2.0 |
| Until its node reads it | 754 | 926 | 1,039 | 765 | 1.5 | 1.5 | 3.9 |
| The rest of the node's burst | 464 | 450 | 540 | 365 | 5.3 | 5.3 | 0.7 |
| Measuring the clock | 18 | 17 | 16 | 24 | 4.6 | 6.4 | 1.3 |
| Waiting for the partner's and relays' events | 218 | 310 | 205 | 968 | 5.4 | 35.7 | 0.0 |
| Raft and fsync | 17 | 11 | 22 | 13 | 4.0 | 5.1 | 1.8 |
| Waiting for the judge | 113 | 54 | 398 | 339 | 1.1 | 16.9 | 0.0 |
| Judging | 29 | 24 | 49 | 246 | 10.3 | 13.1 | 0.1 |
| A second replica | 5 | 6 | 9 | 38 | 1.6 | 0.9 | 0.7 |
| Saving the verdict | 16 | 18 | 21 | 52 | 3.7 | 6.0 | 1.1 |
| Delivery | 27 | 248 | 50 | 16 | 6.0 | 7.2 | 1.3 |
| p50, p90, p99 | 1,820, 2,091, **2,220** | | 2,580, 2,704, **2,900** | | 60, 76, **99** | | **13** |
| Cores in use | 1.69 to 1.84 | | 1.82 to 1.90 | | 2.27 to 2.80 | | |
| Share of the time applying; writing the log | 91 to 97%; 9% | | 96 to 99%; 6% | | 76 to 81%; 15% | | |

[The limit](where-the-time-goes.md#at-1f30fdab) is that of the protocol on this network. On two cores there is no tail: the nodes compute all the time, everything queues behind the judge, and the delay grows with the length of the run.
The load needs 2.3 to 2.8 cores, and the most on the node that serves the subscriber to all towers. On four cores, the slowest waited for a partner's frame that a collection had held up.

By a profile of that node, on two Xeon cores, 19% was walks, 22% trials and timelines, 15% finding candidates, 4% decoding, 12% serving subscribers and 4% the index by time. So every part had to shrink, and each got an owner.

## Narrower bounds would not help

We expected narrower clock bounds to cut hits, trials and violations at once. The network's least round trips allow about 3.4 ms, where they are 4.3 ms wide today. In [the model](../../experiments/slow-messages/README.md), for 1,000 events:

| Bounds | Hits | Trials | Walks |
|---|---|---|---|
| 4.3 ms | 595 | 248 | 299 |
| 3.4 ms | 558 | 248 | 297 |
| 2.5 ms | 554 | 245 | 285 |

Messages of 2 ms already refute what such bounds would. The study saw a gain of a third only at 1 ms, which is less than one round trip. So the clocks were left alone.

## Where it goes now

This is commit 67c50121, on a like machine, with one run of 12 s each. [The manual](../../docs/performance.md#the-model-load) has the runs of 60 s. Before those, 12 GB of the virtual machine's memory was touched once, since its first use of a page is slow.

| Stage | 2 ms: typical | Slowest 1% | Six sites: typical | Slowest 1% | Limit |
|---|---|---|---|---|---|
| In the tower's buffer | 18.7 | 18.5 | 15.2 | 15.5 | 2.0 |
| Until its node reads it | 1.4 | 4.4 | 1.4 | 1.4 | 3.9 |
| The rest of the node's burst | 4.8 | 6.3 | 4.7 | 4.7 | 0.7 |
| Measuring the clock | 4.0 | 10.7 | 3.7 | 3.8 | 1.3 |
| Waiting for the partner's and relays' events | 2.6 | 26.2 | 2.6 | **139.4** | 0.0 |
| Raft and fsync | 5.5 | 7.7 | 5.2 | 5.2 | 1.8 |
| Waiting for the judge | 2.1 | 13.6 | 1.6 | 1.8 | 0.0 |
| Judging | 16.4 | 24.7 | 13.8 | 15.5 | 0.1 |
| A second replica | 1.3 | 3.9 | 1.1 | 1.1 | 0.7 |
| Saving the verdict | 3.9 | 6.5 | 3.4 | 3.4 | 1.1 |
| Delivery | 6.8 | 9.2 | 4.0 | 4.3 | 1.3 |
| p50, p90, p99 | 68, 90, **121** | | 57, 75, **112** | | **13** |
| Flush interval | 30 to 40 | | 25 to 40 | | 2 |
| Cores in use | 1.47 to 1.57 | | 1.48 to 1.54 | | |
| Share of the time applying; writing the log | 72 to 76%; 20% | | 70 to 76%; 21% | | |

That is nine times the limit. Half of a typical delay is the long flush and the round of judging that follows it, and both are long because the nodes are busy.
At 2 ms, 87% of the slowest met a collection, against 32% of all. With sites, the slowest lose nothing at any node. We guess that they are unlikely violations that waited in a fold, and did not check.

Each part has its own record: [walks](../decisions/cheaper-walks.md), [candidates](../decisions/finding-candidates.md), [trials](../decisions/cost-of-a-violation.md), [serving](../decisions/serving-a-flood.md) and [the node](../decisions/the-node-around-the-judge.md).

### Two steady states

We expected a cheaper judge to be enough, and that was wrong. Halfway, the same build either kept up on 1.5 cores or stayed seconds behind on 1.8, by the luck of its first second. A late event cost more than a prompt one.

| CPU seconds of 12, at fb0422c1 with 2 ms | On time | Behind, with fewer events applied |
|---|---|---|
| Walks | 2.4 | 4.7, 4.9 |
| Allocating, growing slices and collecting | Under 0.6 | 2.9, 1.8 |

The backlog sat in sockets and buffers, so the three nodes' senders were saved far apart, and walks lacked their relays. Recorded logs of a node that kept up could not show it. A short backlog now waits in the log, in order.

| p99 ms, in runs of 15 to 30 s on different hosts | 2 ms | Six sites |
|---|---|---|
| d9cf0e2c: rounds, and cheaper trials and verdicts | 2,916, 1,971, 2,411 | 5,190, 192, 2,271 |
| 766a5f11: a leaner walk and join | 4,293, 2,406, 205 | 175, 129, 1,336 |
| 72a2ce2d: backlogs stay level | 4,518, 187, 199 | 1,858, 168, 174 |
| e28e181a: a spare thread and cheaper sifting; the memory was touched first | 176, 109, 128 | 141, 125, 110 |

### What stands in the way

- **A quarter of the cores is spare, where we wanted a third.** On a host that withheld 97 s from a turn of 121 s, d4c65fd3 had a p99 of 6.7 s at 2 ms, and 516 ms with sites. Xeon cores of 2.8 GHz held neither load.
- **A cold start.** A node spends 0.8 s on page faults as the load begins. On a virtual machine whose memory was untouched, the first run always fell behind.
- **Recovery is bound by CPU.** After 30 s down, nodes apply 2.3 to 3.1M events a second, and the promised 10 s needs 4.5M.
- **The profile is flat.** At 2 ms, finding candidates takes 0.26 cores, walks 0.17, the rest of trials and timelines 0.28, and the subscriber to all towers up to 0.2 (766a5f11).

## On separate machines

**The question:** now that one machine holds both slow loads, do three nodes of four cores hold the towers of six machines, and how does NATS do there? One machine has neither real packets nor real delays between towers.
The smallest cluster that answers it has those nine machines.

**The answer: yes in the two runs that count, with a p99 of 116 and 106 ms against the target of 200. A third had 802 ms,** and does not count, since one load machine ran late. NATS had 44 to 53 ms.
**dd2160c0 did not fall behind here either,** with 98 to 208 ms. So these runs do not show that the study's collapse is cured: they did not meet its conditions.

### Method

This is commit 67c50121, on nine virtual machines of four EPYC cores each. `benchmarks/machines/run` ran `tidewell --spread 3ms` after 10 s of warm-up, with fresh nodes for each run.
NATS JetStream ran on the same three machines, with [the settings in the manual](../../benchmarks/README.md#separate-machines). Its 600 publishers were all on one load machine, since its benchmark cannot spread them. It only stores and forwards.

Traffic went through tunnels on the machines' own cores, so it was slower and dearer than on a real network. Speeds vary between runs, and such machines' processors can differ by a factor of two.

The load machines share no true clock. For a pair that spans two of them, the benchmark cannot see a missed violation or a false `proven`, and the audit was not run.
So "missed" and "wrong" cover 1.9M true violations in a run of 60 s, and about 40% of its 5.5 to 5.7M alarms were checked against true time.

### Every run, in order

| Program | Seconds | p50 ms | p99 ms | Worst | Events applied a second | Missed, wrong | Counts | Nodes' cores | The applier is judging | Most withheld from a node; a load machine |
|---|---|---|---|---|---|---|---|---|---|---|
| 67c50121 | 60 | 48 | **116** | 194 | 1.2M | 0, 0 | Yes | 1.9, 2.0, 1.9 | 56 to 64% | 0.2%; 10% |
| NATS | 30 | 23 | 49 | 95 | 1.2M delivered | | Yes | 1.1, 0.8, 0.7 | | 0.1%; 0.3% |
| dd2160c0 | 30 | 60 | 208 | 335 | 1.2M | 0, 0 | Yes | 1.9, 2.3, 2.0 | 55 to 72% | 0.1%; 10% |
| 67c50121 | 60 | 53 | **106** | 500 | 1.2M | 0, 0 | Yes | 2.0, 1.9, 1.8 | 60 to 62% | 1.0%; 11% |
| NATS | 30 | 22 | 44 | 63 | 1.2M delivered | | Yes | 1.0, 0.8, 0.7 | | 0.7%; 0.1% |
| dd2160c0 | 30 | 54 | 149 | 209 | 1.2M | 0, 0 | Yes | 2.0, 2.1, 2.0 | 62 to 68% | 0.8%; 6% |
| 67c50121 | 60 | 60 | **802** | 1,373 | 1.2M | 0, 0 | No: towers 69 ms late at p99 | 2.1, 2.1, 1.8 | 60 to 70% | 0.3%; 22% |
| NATS | 30 | 24 | 53 | 106 | 1.2M delivered | | Yes | 1.1, 0.8, 0.7 | | 0.4%; 0.1% |
| dd2160c0 | 30 | 64 | 98 | 169 | 1.2M | 0, 0 | Yes | 2.1, 2.0, 2.0 | 61 to 64% | 0.4%; 10% |

In the study, hosts withheld 10 to 35% from a node, and an event cost dd2160c0 2.1 to 3.9 µs. Here they withheld at most 1%, and it cost 1.6 to 1.7 µs on the median node, against 1.5, 1.6 and 1.7 for the new build.
With three runs of each, the two builds' p99 cannot be told apart.

### Where the time went

This is the median node, by `benchmarks/machines/table.py`. Stages are means in ms. They overlap, so they do not add up to the delay.

| | 67c50121 | dd2160c0 |
|---|---|---|
| From the change until a node has it (`flush`) | 33, 35, 40 | 46, 40, 47 |
| Saving (`commit`) | 18, 18, 52 | 20, 23, 21 |
| Judging (`detect`) | 5.5, 5.4, 5.8 | 6.5, 6.3, 7.7 |
| Waiting for other towers (`wait`) | 10, 14, 25 | 11, 12, 14 |
| Delivery | 7.3, 7.6, 17 | 9.0, 8.6, 9.0 |
| The senders' interval, at the run's end | 30, 25, 25 | 40, 25, 40 |
| Of four cores: computing | 40, 42, 46% | 44, 45, 46% |
| System calls | 9, 7, 7% | 6, 7, 6% |
| The rest of the machine, with the tunnels | 16, 16, 16% | 15, 15, 13% |
| Waiting for the disk | 4, 4, 3% | 3, 3, 3% |
| Idle | 31, 31, 27% | 32, 29, 31% |

There is no tail among the load machines: their p99 was 111 to 122 ms in the first run, 100 to 120 in the second, and 785 to 812 in the third. In the first two, the highest was the machine whose host withheld most.

By the profile of a follower in the second run, 20% of its CPU was causal walks (23% in dd2160c0's second run), 15% finding candidates, 8% adding events, 8% the worker pool's wait for work, 8% system calls and 5% serving subscribers.

### What stands in the way

- **Most of the delay comes before judging.** Sending and saving take over 50 ms, and the senders' interval stays at 25 to 30 ms, while the nodes are idle for nearly a third of the time. The p99 is about eight times the limit of 13 ms, and 2.4 times that of NATS.
- **The applier has little to spare.** It judges for 56 to 70% of the time, so a host that withholds a third of a node would bring it to about its limit. That case, the study's, is still unmeasured for this build.
- **The third run's 802 ms is not explained.** Towers that are 69 ms late do not account for it. Verdicts fell up to 1.4 s behind between the 5th and 10th measured second, and had caught up by the 30th. The lead moved three times, in the 5th, 7th and 18th second, and in no other run more than once.
  A leader that does not keep pace hands over, so the nodes were probably outpaced, though their hosts withheld almost nothing. Whether the late towers caused that, and whether the handovers helped or hurt, was not traced.
