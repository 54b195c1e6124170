# Verdicts are over 10 s late where load passes capacity (open)

At the model load on two cores, the latest verdict comes 10.6 to 13.2 s after 30 s down, 7.1 to 15.3 s after a hub's cut, and 12.6 s after a surge. [A cheaper recovery](../decisions/cheaper-recovery.md) has the runs, and what stands in the way.
A hub's return [has since been halved](../decisions/finding-candidates.md#a-hubs-return), from 24.0 to 12.5 s on a slower machine.

On starved hosts the new judge was worse than bc6d8532.
[Between machines](../measurements/where-the-time-goes.md#between-machines), with a node that lost 0.7 of its four cores, its p99 was 821, 1,139 and 1,010 ms, against 279, 343 and 378. Its applier was over 80% busy while half the cores were idle.
Only the 1,010 counts, since the towers ran late in the others. The runs lasted 12 s, so we do not know whether it would fall further behind. No test shows this.

What follows is of the judge before it.

The project's own benchmarks found it, in five settings: after all nodes were down for 30 s, after a hub was cut off for as long, under a costly rule with wide bounds,
while nodes were added or relays asked about, and with 997 tower machines or wide skew. Saved events are judged oldest first and none is skipped, so a verdict waits for all the work before it. No verdict is lost.

Each was run again on one machine, with a build that logged the judge's busy time, its searches, its reads of history and how far apart the senders were. That found three faults, which are fixed:
[searches that slowed as a backlog aged, the SDK's window](backlog-feeds-itself.md), and [a search that could not stop](crowd-search-stalls-the-shard.md).
The rest is work that the verdicts need. [Performance](../../docs/performance.md#loads-that-are-not-held) has the loads that are held.

| Setting, on nodes of two cores | The judge's busy time | Cores in use | Most of its work |
|---|---|---|---|
| All nodes down, at an even 600,000 a second | 70 to 96% | 1.5 to 1.8 | Not profiled |
| All nodes down, at an uneven 1M | 80 to 99% | 1.5 to 1.8 | 45,000 searches a second |
| A hub's return, at 150,000 and 240,000 | 99% | 1.6 to 1.9 | Reading back 1,400 to 2,000 chunks a second, at the lower load |
| `paused --network`, at 300,000 | 99% | 1.4 to 1.6 | Three quarters is the `all` rule, whose work took twice what it was charged |
| `--rule pairs`, at 1M | About 97% | 1.6 to 1.8 | Not profiled. [An earlier look](../decisions/large-group-stalls.md#what-is-left) found it dearer under overload. |
| `churn --network` | 100% | 1.2 to 1.8 | Raising and publishing the pairs of clocks in doubt |
| 997 towers that are 14 ms apart, at 300,000 and 600,000 | 98% | 1.7 | Following chains of early messages |

Two settings did not show here. Growing from three nodes to six at 60,000 a second, while three nodes failed, left the slowest violation 8.2 s late. With `--ask-relays`, dense messages and three shards on a simulated network,
240,000 a second had a p99 of 104 ms. Their findings took nine machines, which were not at hand, so it is not shown that they are only a lack of cores. Nor was the run from 997 machines repeated.

`TestVerdictsAreInTimeOnANodeWithNoTimeToSpare` shows the costly rule in log time, as an expected failure. The others need the full load.

An independent test ran `test/blackbox` on 4 cores, and a wiped node was still replaying after 30 s, as on the second release. A rolled-back one did so on 16 shared cores.
The cause was that a replay was weighed by its bytes alone, [which is fixed](../decisions/copy-or-replay.md).
On 8 cores of its own the check finishes, and every promise holds. The slowest return then took about 20 s.

Later work showed that not all the rest was work that the verdicts need. [A least cut](../decisions/least-cut.md) holds `paused --network` at 1.2M a second. On a slow network [a backlog waited for its own end](../decisions/backlog-on-a-slow-network.md).
[Outages and a hub's return](../measurements/cheaper-backlogs.md) repeated walks and reads. Those two are still over 10 s late at that load, though [they now stay within 512 MB](../measurements/quicker-recovery.md).

## Two loads that testers found at 29ccf4dc

Each was run once more, with three nodes and the senders on three cores of a busy host. Neither has a test of its own.

| Load | Seen |
|---|---|
| 600 towers at 300,000 a second, with 80% of the clocks bad | The senders kept about 1.8M events unsaved. Violations came up to 6.5 s after they happened, and an unrelated pair's 11.3 s, counting that wait. It stopped growing after 20 s. |
| 50 of 400 towers cut off for 170 s, at 40,000 a second on two shards | The backlog took about 11 s to save. Of 37,167 violations, 1,401 came over 10 s after the return, the last after 21.9 s. |

Both were then profiled, and neither has work that grows faster than its backlog.

- Cuts of 42, 85 and 170 s left the last violation 4.6, 8.2 and 17.1 s late. The steady load already takes 2.2 of the three cores. A third of the time goes to reading history back.
- The bad clocks' lateness is the wait to be saved, which levels off near 1.9M events. Half of the time goes to sweeping pairs in doubt, event by event, mostly to follow their disputes.
- After 30 s with all nodes down, the model load is 14.3 to 14.5 s late on a quiet machine. On average an event then waits 13.7 s in its sender, and 80 ms for the judge once it is saved.

Both ran again on five cores, and their logs were replayed under a profiler.

- The bad clocks' backlog peaked at 1.1M events and was gone after 40 s, with no violation over 7.4 s late. An event cost 3 to 4 µs throughout.
- The cut left 392 of 36,391 violations late, the last by 13 s. No second of the return took the judge over 0.6 s, and an event cost about 4 µs, half of it to read history back.

## Memory is not the cause

The collector's limit was suspected of stalls. A lone node with a live heap of 370 MB, where the limit is tightest, took 100,000 changes a second for 15 s. It was not tried at 4M a second.

| Limit | Collections | p99 | Worst | Memory |
|---|---|---|---|---|
| On | 7, 6 | 183, 94 ms | 250, 122 ms | 528, 510 MB |
| Off | 3, 2 | 181, 75 ms | 265, 105 ms | 610, 604 MB |

Nor does `churn` leak. With 4,000 members present and 180,000 passing through in 15 minutes, the live heap was 166, 175, 182, 170 and 172 MB from the third minute on.

## Refusing in place of falling behind

A slow rule's own processes are now [refused](../decisions/refusing-a-backlog.md). Where a rule that keeps up reads them too, to refuse them would make that one late, so they are still acknowledged.

## A return to a full shard

A third of 600 towers were cut off for 25 s, at 50,000 changes a second under `--disk-limit 12MiB`. In two runs on a shared host, events were refused, and the last violations came 11.3 and 13 s after the return. In a third, on four cores, the worst took 7.4 s.

[One cause](full-shard-expires-slowly.md) is fixed. In log time, a lone shard with 30 towers saved every backlog within 0.6 s of the return, under each of eight budgets that it filled. That model has no copies between shards, and never lacks cores.

## Ten thousand members join at once

They joined within 6 s, on three nodes with three shards, and made 2,000 changes a second. All shared four cores of a busy host, perhaps with other tests. From about 4 s on, an unrelated pair got no verdict for the remaining 36 s, and 9,298 `Flush` calls had not returned after 15 s. The nodes used 2 to 2.5 cores, and up to 1.2 GB. [The cause of that hang](early-return-raises-pairs.md) is fixed.

## A large count on a lone node

`skewmon bench --profile scale --towers 900 --rate 400 --channels 512 --rule at-least --nodes 1` fell over 10 s behind in every run on three busy cores, on 1 and 4 shards. bc6d8532 had a p99 of 47 to 73 ms there, so this is a regression.
A lone node's bounds widen with its delay, and wide bounds with late frames make the count dearer. [Its cost was cut by a half to two thirds](../decisions/large-count-on-a-lone-node.md), which was not enough. No test shows it.

## For users

The judge is short of cores. At the model load, nodes of 2 cores do not catch up in time after 30 s down or a fivefold surge, and not always after a hub is cut off as long. [Other loads](../../docs/performance.md#loads-that-are-not-held) have their own limits, as do fleets of mostly bad clocks, many senders that resume together on several shards or a full one, and hundreds of members that die or thousands that join at once in a group of 10,000. A lone node can fall behind on a busy count of 900, which the last release held. A slow rule's events are not refused if a count needs them. [The manual](../../docs/performance.md#faults) says how late verdicts then are, and [another entry](../measurements/slow-messages.md#what-stands-in-the-way) what stands in the way. None is lost.
