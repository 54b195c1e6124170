# History that fits is never deleted

## The problem

Four known bugs deleted history that the flags allowed. An earlier study traced them to three causes, and proposed a rule for each.

| Bug | Cause | Proposed | Built |
|---|---|---|---|
| [dead-node-caps-budget](../bugs/dead-node-caps-budget.md) | A shard's budget was a share, worked out from reports that outlive their node. | One budget for a node, which asks for its oldest step to expire | As proposed |
| [expiry-takes-whole-chunks](../bugs/expiry-takes-whole-chunks.md), [split-swells-history](../bugs/split-swells-history.md) | A chunk spans many steps, and expires with its first. `renew` and `Gentle` copied chunks forward to make up for that. | No chunk outlives a step. | With one exception, and part of `renew` stays |
| [growth-crowds-a-node](../bugs/growth-crowds-a-node.md) | A child takes its parent's history along, and placement counted replicas. | A child starts empty, and older reads go to its parent. | Placement goes by bytes instead. |

## One budget for a node

For each of its steps, a replica reports what its node would keep if that step were the oldest there. The leader puts in its ticks the newest step for which that passes the budget on any node that answers (`Tick.Due`).
So the oldest goes first, whichever shard has it, and all replicas expire at one entry. A dead node asks for nothing. The sizes and not the verdict are reported, so that a shard still follows its leader's flags.

`TestANodeKeepsJustItsNewestStepsThatFit` compares that with the newest steps that fit, over random writes and splits.

| Considered, and not built | Why not |
|---|---|
| Put an allowance in the old field: the budget, less the others' newer bytes | It needs no new item. But a quiet shard's allowance is tiny, so a burst there would expire itself before the next report, while older history stayed. |
| The oldest *decided* step, as proposed | One shard's undecided backlog would then wipe the others' whole history. By age alone, all keep the same time. |
| Cut every shard by age | The steps of one burst have one age, and the halves of a split count time apart. A shard's own steps, and those that a relative shares, are cut by bytes. |
| No parts of the limit either | The limit refuses, and keeps a node with two shards from filling a volume that its peers do not. A shard's is what the others leave, and at least an equal part. It is dropped at once for a node that is silent. |

An earlier fix for the dead node was undone because two healthy holders filled their volumes while the one crowded node was frozen. Why their spools swelled had not been traced. `renew` fits: it ran only past half of the limit, and on several shards.
`TestShardsFillNoVolumeWhileTheirOneCommonNodeIsAway` plays that story with a stopped node.

**Cost.** A node learns that it is over its budget up to a second late, so several shards can pass it by a second's writes. A lone shard still checks at each tick.
A quiet shard's old history now goes before a busy one's newer history, where it used to keep its share.

**Upgrades.** Only the judge in charge ticks, so the new item appears after the handover to judge 6. Until then an old leader gives shares as before, from its old nodes' reports and the new ones' volumes. No stored format changes.

## Chunks end at marks

The first key frame after a mark starts a chunk. Every frame of JSON is one. A node tells its Go clients of a mark by a spare bit of its next reply, which older ones pass over, so the protocol keeps its number.

The load is 200 towers at 1,000 events a second, in the shard's simulation, where runs repeat exactly. Senders are told at once.

| | Budget | Worst expiry | Least kept | Bytes an event |
|---|---|---|---|---|
| Before, or senders that are not told | 3 MiB | 32% | 220,000 | 7.4 |
| Key frames alone | 3 MiB | 34% | 222,000 | 7.6 |
| Chunks end at every mark | 3 MiB | 17% | 246,000 | 8.8 |
| **Unless they are tiny** | 3 MiB | 17% | 244,900 | 8.7 |
| Before | 12 MiB | 8% | 1,198,000 | 7.5 |
| Chunks end at every mark | 12 MiB | 8% | 1,217,200 | 7.7 |
| **Unless they are tiny** | 12 MiB | 11% | 1,150,000 | 7.6 |

**The study's rule runs away.** Each chunk's memo repeats the state in force. Forty processes that only beat, under states of 15 KiB, fill a step with one round of memos, which brings on the next mark.
A hundred beats each made **73 MB** of history, against 1.0 before. So a chunk ends at a mark only if its frames take four times its memo, which makes 1.6 MB. Twice the memo gave nearly the same figures.
That exception costs 4% of what is kept in the second load, and is worth it.

**`Gentle` is gone.** `Wanted` already keeps a chunk for `--retain` and for other shards.

**A wrong guess: that `renew` could go too.** Its test passed without it, since that sends key frames. A Go client that is cut off hears of no mark, and its backlog continues the old chunk. With that added to the test, the backlog's start became a `gap`.
`renew` now runs only for a process that has saved *nothing* for eight marks. It used to run for any chunk of that age, which a first split turned on for all slow processes at once.

**What smaller chunks exposed.** Two tests of crowded shards failed, and each showed an estimate that had rested on long chunks.

- A process's last events were sized without their memo, which may now hold all of a large state.
- Expiry judged undecided events as few by those in one step, and so copied long backlogs forward a little at a time. It now counts all that it would copy.
- A sweep counted the silent processes that it was about to seal as staying.

## Placement by bytes, and not empty children

An empty child was not built, for three reasons.

1. Folders that have already split keep shared history, so the counting of it could not go.
2. Events, states, exports, `explain`, resends and copies all read a process's history at its home. Each would have to join two shards' answers, through a judge that is frozen.
3. The second release's children did drop their inherited verdicts. That needed `unkept`, `rejudge` and `Severed`, and was reversed, because a restore can take that time from the parent.

Instead, no move that nobody ordered is made unless the receiver's budget holds it, and a drain gives the largest shard first to where the least would expire. That needs no new way to read.

A node's shards grow until they fill its budget, so by that rule alone a cluster that is bound by `--disk` would stay uneven for ever. Such a move therefore counts only the time for which no shard has expired anything.
`TestAClusterThatGrowsFromSixNodesToNineKeepsAllItsHistory` keeps every event at 70% of the budgets, and is even once new history has taken the old one's place.
With counts alone, that test loses nearly half of one shard's events, and so does its twin on volumes that set the budget.

On real processes, six nodes of the fifth release held 70% of their budgets. They were upgraded one at a time and grown to nine, and kept all 53,760 events and 2,688 violations, in folders of at most 29 of 40 MiB.
The fifth release itself gave the three new nodes 53 MiB each. After more events, a second `cluster add` evened the replicas from 3, 2 and 1 a node to 2. A cluster that the fifth release had split was upgraded whole too. One run each.

**Cost.** From six full nodes to nine, three of the old ones keep half of the processes until most of the common history has expired. Any placement leaves one node so, since each founder's nine replicas leave one over.
An empty child would relieve them at once, and would spare the new nodes the copying. It is worth another look once the judge reads pages that any shard can serve.

A restore dealt the shards by counts too, and knows no sizes. It now gives the new nodes the old ones' seats, and moves a replica only beside shards that some old node held with it.

## Folders that were set aside

They count against the volume, as checkpoints do, and are shown. To count them against `--disk` would let one node's folder, which can be as large as the budget, expire all history on three nodes.
