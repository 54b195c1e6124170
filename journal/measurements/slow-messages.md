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

## On separate machines

**The question:** now that one machine holds both slow loads, do three nodes of four cores hold the towers of six machines, and how does NATS do there? One machine has neither real packets nor real delays between towers.
The smallest cluster that answers it has those nine machines.
