# A new judge takes over through the log

## The problem

[Saved verdicts](saved-verdicts.md) put every published verdict in the log. But after a crash the entries since the last checkpoint must still be applied, and another judge does that differently:

- It finds verdicts at other entries, so it repeats or loses some at the seam.
- Replicas that open different checkpoints end in different states, and stop as a tie.
- It gives up on a silent process at another moment, and so refuses frames that were acknowledged, or saves some that were refused.
- Handles numbered streams in the order saved. One more first frame would give later frames to the wrong process.

So each release carried a frozen copy of the last, of 20,000 to 30,000 lines, and an upgrade stopped every node.

## The design

1. The log says which judge is in charge. A build with an earlier one closes its machine for good. Its replica still stores and votes.
2. A build with a later one **rehearses**. It applies the entries, writes the saved batches into its verdict log, and queues its own verdicts. A fence drops those that the saved ones cover. It saves no checkpoint, so the old binary can go back.
3. Once most replicas rehearse from one checkpoint, one proposes `Handover{Judge, From, Since}`. Those that rehearse from entry `From` publish what is left in the queue, and go on as usual, still behind the fence.
4. Any other goes on rehearsing until it has copied a checkpoint from after the handover. If the heirs die first, it proposes another. So the log alone decides, and any timing is safe.

The first plan had a new replica do nothing until the handover, and then replay. That pauses the shard for a copy and a replay, which took 2.6 s at 100,000 changes a second with a whole cluster on two cores.
A rehearsal is the same code, run earlier. It costs 450 ns an event where judging costs 320 (`BenchmarkRehearsal`).

## Admission: record the refusals

| Option | Why not, or why |
|---|---|
| Seals, forgetting and a full group become items that the leader proposes | Each comes a commit later, in the code for full disks. And a new judge may be unable to obey "forget", since its predicates may still read that process. |
| The new judge simply refuses nothing | It loses nothing, but saves events whose senders were told "sealed" and have sent them again under a new incarnation. |
| **Each tick records the frames refused since the last** (chosen) | The judge decides as before. A sender hears of a refusal one commit later. A rehearsal stays a tick behind, passes over just those frames, and by itself gives up on nobody. It covers any future reason to refuse. |

It costs about 6 bytes a tick. A rehearsal that refuses a frame which is not in the record stops, and cannot take over.

Handles could not wait for that record, since they are used at once. So every frame that could be a stream's first now takes a number, saved or not.

## What else depended on the judge

- **A split.** Its gate is the judge's count of verdicts, and each half goes on from that judge's state. If the parent replayed it with another judge, it would not fit a child that had already run.
  I first meant to checkpoint just after the split, but a crash between that and the fork then loses either the checkpoint or the child.
  So a replica saves one just *before*, and the split's entry runs no predicate. Either some replica has that checkpoint, or none has split, and the entry can be passed over. Only hearing all replicas shows which.
- **The date of a change of rules** is no earlier than what the judge has decided. I missed this at first. A checkpoint now follows each change, and a rehearsal that meets one asks for that. To wait for the save, as a split does, would stall verdicts at every change.
- **A batch of the old judge that is committed after the handover** is void, so each batch names the newest handover. The ledger releases batches ahead of the machine, and must stop at one too.
- **Eras.** After a restore, the old judge may have given the next ordinals to other verdicts. So a handover begins an era.
- **The second opinion.** With one replica new, one old and one down, no two can reach the same verdict. The one that judges then saves alone. Otherwise each upgrade would stop verdicts while its second node restarts.

## The fence

A violation is known by its predicate, without any `/via/`, and the events that open its intervals. With the via left in, 1 of 100 of the oracle's executions had a repeat. As it is, 400 pass, with the judge changed about every 40 events.

A group's quiet pairs cannot be spelt out, and raising each member's start is not enough: a pair goes by its slower member, which may be another for each judge.
Those pairs, and the ones that either judge has published apart, are clipped one by one.

## Figures

`verify --upgrade-to`, with the nodes, the load and the checker on two cores. The next judge is linked with `-X github.com/skewmon/skewmon/internal/store/shard.release=next`, and runs predicates after every seventh entry.

| Fault | Shards | Changes a second | Slowest violation | Refused |
|---|---|---|---|---|
| `kill-while-upgrading` | 3 | 6,000 | 0.43 s, 0.53 s | 52, 0 |
| `upgrade` | 2 | 6,000 | 0.41 s | 0 |
| `kill-while-upgrading` | 1 | 100,000 | 0.80 s | 0 |
| `kill` alone, seven times, at b9406881 | 3 | 6,000 | 0.35 s | 0 |

The 52 were of two towers whose buffers `verify` makes tiny on purpose. They filled 0.2 s after a node was killed, before any handover. The second and third rows gave all towers the default buffer.

## Senders that were sent away from the heir

With an heir killed straight after the handover, 4 of 20 runs took just over 2 s, and the rest about 0.3 s. A few towers got no acknowledgement for that long.

A node that answers `Moved` names the shard's other nodes, and the SDK then tries it again only after 2 s. The first new node had so named the one that died, and the one that was now outdated.
Not answering `Moved` during the rehearsal left 2 of 16. I then blamed the queue of late frames, wrongly. In the 30 ms between the handover and serving, the replica counted as cut off, since it had long not been ready.
With a rehearsal not counting towards that, the slowest of 32 runs took 0.9 s.

In a cluster whose nodes hold different shards, a rehearsing node must still send clients on. There the 2 s can recur, if both other replicas then fail to answer.

## An independent test

Twelve HTTP senders changed state on a fixed script for 42 s, under nine rules with edge values, lists, `at_least`, `sum` and `for`. Among their stretches were 66 that had to last 15 s.
A follower resumed by cursor, and a webhook took the alerts. Each run had 21,000 events and about 10,500 violations, on one to three shards.

| Upgrade | Runs | Slowest violation of the plain pair rule |
|---|---|---|
| One node forward, back and forward again, then the others, then one back too late | 1 | 0.35 s |
| Each node killed and replaced as soon as the last was ready | 3 | 0.40 to 1.05 s |
| All killed and replaced, then all killed twice more | 4 | 2.1 to 3.7 s |

No violation of the script was missed, repeated or out of order. All three nodes then served what the follower had, and the alerts' counts were exact.

The small buffers are back in `verify`'s upgrades, where only the other towers must refuse nothing. They are no test of an upgrade: two of six runs of 2 s with no fault at all refused 43 and 2 changes,
and four runs of `kill-while-upgrading` refused none.

## An heir that did not wait for its twin

`TestNodesAreUpgradedInTurnWhileOthersDie` once stalled for good under the race detector. By its log, a new replica was copying a checkpoint when the lender restarted for its own upgrade.
A borrower gives up after 5 s of silence, and the heir waited just 5 s for a twin, so it took over alone. It then died, and the other had no checkpoint from after the last change of rules.
I first raised that wait to 20 s while the old judge served. But with none serving an heir still went alone after 200 ms, so a restart of the old node at that moment did the same.
`TestAShardGoesOnIfTheOnlyReplicaThatCouldTakeOverDies` forces that, and stalled for good with two replicas running.

| Option | Why not, or why |
|---|---|
| The old judge takes the shard back from its last checkpoint | It would have to rehearse a later release's log, and may be unable to save a frame that the new judge saved. The change of rules that stops the other heir would stop it too. |
| A replica takes over though it has rehearsed a change of rules or a split | Its date, or its halves, may not be those that were published. |
| **No handover until most replicas rehearse from one checkpoint, and have caught up** (chosen) | Until then the old judge can go on, and afterwards either heir can. All three time limits go. |

With no time limit the replicas must really meet. They used to ask any lender, and so could pass each other with the old judge's ever newer checkpoints. Each now copies from the newest of the new replicas,
even if that is below its own floor, and asks for the checkpoint on that one's disk: a split straight after it had put `From` one entry further, where no checkpoint was.

To see what that costs, `verify` was patched to kill the last old node 0.5 s after the second new one starts. It ran 100,000 changes a second, all on four to six cores of an overloaded machine.

| Slowest violation, s | That kill | `kill-while-upgrading` |
|---|---|---|
| With the time limits | 0.70, 1.09, 0.75 | 0.34, 0.43, 1.08 |
| Without | 0.62, 0.58, **4.76** | 0.48, 0.88, 0.88 |
| And a copy ends when its lender is away; not run in turn with those | 0.62, 1.39, 1.48, 1.32 | |

The 4.76 s fits a borrower that waits out 5 s of silence from a dead lender, with its machine closed, though that run's logs were not kept. A later run's logs showed such a copy, given up 0.18 s after the kill.
In two more runs of the last row the old node died before the new one had heard from it. The shard then waited for it, as after any restart.

**Second opinion on [two changed tests](../bugs/shard-waits-for-old-node.md).** The wait was needless for this release's changes, and the check of the date is stricter. But two things were lost without cause, and are back.
Nothing tested going back with `trust-disk` any more, which `TestASplitThatOnlyADeadJudgeMayHaveMadeWaitsUntilANodeGoesBack` now does. And `TestAShardGoesOnIfTheOnlyReplicaThatCouldTakeOverDies` passed with an heir that takes over alone, the very fault that it was written for. It now checks that nothing is handed over.

## A judge without a second

While the second of three nodes restarts, one replica of each release is left. So is it if an heir dies before the third is replaced.

| Option | Why not, or why |
|---|---|
| Verdicts wait for a second replica | Every upgrade would stop them for a restart and a rehearsal, and a death midway for as long as it lasts. |
| The rehearsal seconds the old judge | Not built. Releases may rightly differ in spans, folds and witnesses, and above all where one mends a false alarm. Ordinals are saved in order, so the first difference would stop the shard. Nor can an old replica second a new one. |
| A second judge in the same process | Not built. It must first replay from a checkpoint, and doubles the work of the one node that has all the senders. |
| **It saves alone only beside a running replica of another release, and `status` says so** (chosen) | It used to do so beside any that did not judge, so also when all were new and the others were still copying. |

This was weighed again for the first real handover, and stays. While the second node restarts, the lone judge is the fourth release's, which a later one cannot change.
And two runs leave the same evidence: in one the lone judge is faulty, and in the other the rehearsal differs because it mends a fault. The first must stop, and the second must go on, since two nodes of three are running.

**Second opinion.** It is by design, but not unknowable. A second run of the same judge would tell a fault of memory from a mended rule, and the table rejects that only for its cost. Nor do those runs cover a lone heir, beside which nothing rehearses.
What settles it is that verdicts must go on during an upgrade, and that the fourth release's judge cannot be changed. The verdict is still saved on two disks.

## The first real handover

`verify --upgrade-to` went from 29ccf4dc with 600 towers. The nodes, the load and the checker shared four cores.

| Changes a second | Slowest violation | Refused |
|---|---|---|
| 300,000 | 0.71 s | 0 |
| 600,000 | 1.23 s | 0 |
| 1,200,000 | Over 10 s, and a node did not become ready. Nothing was lost or wrong. | 788,743 |

## Another format

The stand-in now writes its checkpoints under the next format number, with every byte inverted, and reads both kinds. All the upgrade tests passed unchanged: a rehearsal saves nothing, so the old binary meets the new format only after a handover.

## An independent test, with changing rules

Three processes were killed and replaced in turn, while one rule was renamed about five times a second. Four HTTP senders clashed on a script, and each version's violations were compared with the date that its change was given.
In 1 of 14 upgrades a change was dated 68 ms before a published violation of the rule that it replaced. There were two ways to that, and a test of the machine alone showed each.

**A change just before the handover.** The heirs had not yet rehearsed it, so they took over and dated it themselves. They passed over a split, though the old judge had forked.

| Option | Why not, or why |
|---|---|
| An heir that meets one declines to inherit | The old judge has stopped by then, perhaps with no checkpoint of the change. |
| Every such entry is doubted for good as it arrives | Replicas repeat each other's proposals, and each repeat would cost a checkpoint and two copies. |
| **A handover names the newest such entry, and is void if another has followed** (chosen) | Every judge can tell that from the log alone. An heir is unsure until it has rehearsed that entry. |

**A change just after it.** I took the first fix for the whole, but 1 of the next 22 upgrades failed alike. An heir that was behind the old judge took its own progress for the floor. The floor now includes what the fence still holds.
Then 65 upgrades of 65 were right. On an overloaded machine the changes kept the second node from being ready for up to 14 s.
A reading of that fix found a fault in it. A member that has left a large group counts as published for all time, so two of them in a saved block that the heir had not passed put the floor at the end of time,
and each change inherits the last one's floor. A member now counts only as far as it is settled. The stand-in judge passed such blocks at once in 13 tries, so only the fence's own test shows the fault.

**A pause in saving.** Under `test/blackbox`'s towers, one event waited 1.85 s in 1 of 24 upgrades, and none over 0.91 s in the rest. The pause lasted from one shard's handover to another's, and grew to 2.95 s when the last was put off by 3 s.
In that time each node has a replica that does not judge, so all said that they were behind, and the SDK stayed with an heir that turned it away. An outdated replica no longer counts for that.
With one handover held up for good, senders were stuck in 5 runs of 6, and now in none of 24. Four more runs with the 3 s had 0.9 to 3.5 s, but at a load average of over 100, so they show nothing.

## What is left

- After a split, or a change of rules that the fourth release dated, the shard [may wait for the last old replica](../bugs/shard-waits-for-old-node.md). If all nodes die then, [that date may move](../bugs/change-date-moves.md).
- A sender that reaches an heir before its own shard is handed over leaves only after a second, and only for a node that is not behind.
- A copy fetches a grown file whole, and reads all the others for their checksums. A rehearsal therefore rests ten times as long as its last copy took. From 29ccf4dc with 1.1 GB on each node, filled by states of 14 KB and their violations, the nodes were ready after 0.9, 3.6 and 0.7 s, and no save took over about 0.1 s. That was one run, and nothing larger has been tried.
- No handover has changed the format of entries or verdicts yet.
