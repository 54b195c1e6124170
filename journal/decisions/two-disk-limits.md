# How much to keep, and when to refuse

## The problem

`--disk` was both how much history to keep and a hard limit. Undecided history counted against it, so a pause that outlasted it sealed a live sender, on a machine with terabytes free.
At 1.2 million changes a second, the default of 10 GiB lasts about 8 minutes, where `max_silence` promises an hour.

Four known bugs came of that: [refused senders were sealed](../bugs/refused-sender-sealed.md), [saved backlogs were not judged](../bugs/backlog-outgrows-budget.md), [a home forgot what was not copied](../bugs/expired-before-copied.md),
and [last events outgrew the limit anyway](../bugs/last-events-outgrow-disk.md), by 13 times. Each fix had rationed the last few percent more finely: an overdraft, turns, knocks, a rota of each connection's processes, a rebate at splits.

## The design

| Size | From | Past it |
|---|---|---|
| Budget | `--disk` | What is decided, copied and delivered expires. |
| Limit | Nine tenths of the ceiling, or `--disk-limit` | Others are refused, and the silent are sealed. Those that are waited for are admitted and judged. |
| Ceiling | The free space, less a reserve | Those are moved past too. |

Replicas must act at the same entry, and their disks differ. Each reports what it holds plus its share of the free space. That sum stays put as the shard grows, so a report that is half a second old, or from a replica that is away, is still right.
The leader puts the least in its ticks. Nodes that share a volume each count all of its free space, but the sums fall as it fills, and meet the history before it is full.

Eight SDK senders on three nodes made about 2,000 changes a second each, and all 28 pairs clashed twice a second. Two senders were cut off for 16 s of 30. One run each:

| | Violations reported of 1,680, on one shard | On two | Most on one node's disk |
|---|---|---|---|
| Before, `--disk 2MiB` | 1,264 | 1,270 | 2.0 MiB |
| Now, `--disk 2MiB` | 1,680, and nothing `uncertain` | The same | 5.7 MiB, and under 2 afterwards |
| Now, `--disk-limit 2MiB` | At least 1,381, with [resends](resending-after-a-seal.md) | The same | 2.0 MiB |

## What was tried

| Option | Result |
|---|---|
| Only admit whoever is waited for, under one limit | The backlog was judged. But a clock that was minutes behind had all others refused for 5 minutes, and nothing bounded the folder. |
| Wait for any laggard that covers a second each second | A clock that is a day behind does. One must now gain an eighth on the present, and near the limit an earlier gain excuses only 2 s. |
| No ceiling, and no `ForcePast` | Two shards that were parted for long may each need more copies than they have room for, and only a home may seal. So `ForcePast` stays, for the ceiling alone. |
| At the ceiling, admit the awaited without bound, and move past them | A wrong guess. Their events then all have one label, and are themselves in the way: 28 to 51 MiB were kept under a ceiling of 1.25. They now get one frame at each look. |
| At the ceiling, always expire | Last events were copied forward at every tick, which frees nothing. It now takes a sixteenth of the limit in log and verdicts. |
| Keep steps at a sixteenth of the budget | By reading: 64 marks cover four budgets, and all the rest would be one step. Steps now grow with the history. |
| Lower the budget only to what a majority can hold | It spares history when other files fill one disk, but lets the shard's own growth fill the smallest. Left out at first, and built after [an independent test](#an-independent-test). |

**The cost.** A dead process that nobody retires now takes the free space for up to `max_silence`.
At the limit, a process whose client holds it back behind another's refusal is sealed, as it mostly was not with the rota.

The knock stays, without its queue. A request that another shard's outage refuses still holds up all of its processes, whatever the disk.

## Verdicts that have yet to alert

The guess was that a receiver's outage loses violations once their verdicts expire. It does not: alerting goes on reading, and saves the episodes that it could not send. The loss was while alerting itself stood still, as when shard 0 has no quorum and the others go on.
So "delivered" means read into saved episodes. Each leader asks shard 0 for the saved cursors, and keeps the whole step, since `explain` wants the events too. If verdicts expire even so, that is an episode like any other, and so waits for the receiver.

## An independent test

It used real volumes (tmpfs), three nodes, and the same eight senders with larger states, and compared verdicts with the senders' own record of true time. One run each. Two cases were worse than in the third release, with default flags.

| Violations found | Third release | As first built | Now |
|---|---|---|---|
| Other files fill one node's volume over 30 s, and two senders are cut off for 12 s | 2,212 of 2,212. That node fails. | 2,126 of 2,240. Both were sealed, and all three nodes kept 2.4 s of history. | 2,227 of 2,227. That node warns, and fails. |
| Three nodes share 2 GiB with 95 MiB free, just under the reserve, and two senders are cut off for 16 s | 1,604 of 1,680, and no seal. The rest were `skew`, on starved cores. | 1,296 of 1,680. Both were sealed, under a limit of 3.6 MiB. | 1,680 |

**One disk decided for three.** That made one node's fault, such as a log that grows or a replacement on the wrong volume, delete saved events on every replica. The smallest disk now bounds only the growth past `--disk`, and a majority bounds the rest.
The cost is that of the third release: a disk that is far smaller than both `--disk` and its peers' fills. Volumes of 24, 26 and 28 MiB with a dead sender did not: 2.3 MiB stayed free.
To count each replica by the most room that it ever had would spare such a disk too, but forgets at a restart, and trusts a wrong volume that was small from the start.

**The reserve could exceed the free space.** A laptop with under 1 GiB free then had the least ceiling, 4 MiB. The reserve now takes at most half of the room.

These held:

| Case | Result |
|---|---|
| A dead sender, `--disk 4MiB`, and one volume of 24 MiB | History grew past the budget, the sender was sealed with 4.3 MiB free, and nobody was refused. All 1,960 violations were found. |
| The same with two shards, the default `--disk`, and three nodes on one volume of 60 MiB | The same, with 7.4 MiB free |
| Shard 0 is down for 25 s under `--retain 3s`, and five pairs of shard 1 clash meanwhile | The third release alerted for none. Now all five do, also if shard 1 is killed and restarted meanwhile. History then shrinks again. |
| The same, with traffic that passes `--disk-limit` | A `lost` alert |
| The third release's folders and SDK, upgraded and later killed while two senders are cut off, with `--disk 6MiB` | No seal, and all 1,960 |
| 120 towers at 30,000 changes a second, a third of them cut off for 25 s, with `--disk 12MiB` | All 23,244, with 25 MB on a node |
| The same with `--disk-limit 12MiB` | 22,045 of 23,147, with 12 MB. The rest lay in `gap` or `relay` time, and none was false. |
| Two shards are parted for 20 s, with `--disk 4MiB` | All 3,505, with 14 MB |
| The same with `--disk-limit 4MiB` | 3,386 of 3,602, and all nodes were ready 2 s after the cut. The rest lay in doubt. |

In the last run 8 spans, of 18 s in all, gave `skew` for good clocks. That was not traced. A copy that catches up slowly at 14/16 of the limit would be moved past with that reason. A later search found [another cause](../bugs/sealed-as-skewed.md).

## Free space no longer deletes

The ceiling used to lower the budget too, so [other files deleted history](../bugs/other-files-delete-history.md). It now only refuses, and a replica that has been away for 5 s no longer counts towards it.
