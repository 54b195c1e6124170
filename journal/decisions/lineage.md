# A lineage for each history

## The problem

Backups that run again use the same terms and indexes again, so Raft cannot tell their history from the cluster's. [Five kinds of evidence](../bugs/restored-apart.md) had been added to guess it:
when a folder last began to save, when the roster last grew, the folder's time of birth, the names of each member's last 64 runs, and one entry's checksum while the log still had it.
Each could be wrong or expire. That gave [a loss](../bugs/saved-apart-overruled.md) and [needless stops](../bugs/healthy-taken-for-restored.md).

`TestAMemberKeepsItsCopyOfAMovedShardIfThatHasSavedApart` also failed on busy cores, in 9 runs of 96 and again in 6 of 48. It was a true loss. The newer nodes had stopped just before they heard
that the move was over. The restored shard 0 then ended the move itself, and so asked each member for its runs. The roster now listed the run that had saved apart, which was taken to mean that
shard 1 had its events, and the only copy was deleted. A list of a node's runs says nothing of what any shard holds. The test now has a case that rewinds the roster, which failed every time.

## The design

A checkpoint lists each term that had a proposal: the indexes of its first and last, and the first one's checksum. A proposal begins with a number that is drawn at each start, so two histories
with an index in the same epoch are the same up to there. The list costs about 10 bytes an election. A split's child starts with its parent's.

- **Replicas compare lineages after either has started,** before any Raft message passes. Forked ones pass none, and count each other as empty. That also ends the stall in which a short
  history with a higher term was elected.
- **A copy is given up only for a history that has all its data:** events, rules and retirements. Ticks do not count, or every backup that had merely started would need an operator.
- **A roster with a missed move or split is ruled on by the same comparison,** against a copy that has been through it. No answer means that the node waits.

Nothing is done for each entry. A lineage is extended when it is asked for, by reading the two ends of each new term. The commit index is saved once more in each term, and at a clean stop.

`skewmon bench --towers 60 --duration 8s`, alternately on four cores of a busy machine, had a p99 of 31.2, 29.4 and 30.6 ms before, and 31.6, 29.1 and 36.3 ms after. In that last run the generator was also the latest.
Nothing was missed, wrong or uncertain. The test that had failed on busy cores passed 48 runs of 48 under the same load.

## Options

| Option | Result |
|---|---|
| Keep every run in the roster | Not built. It would not have mended the loss above. |
| A `restore` command that names the new history | Not built. Nobody declares a snapshot's rollback. |
| Terms and first proposals beside the old guesses | A sketch of 100 lines closed both bugs. But it had no end for an epoch, so a copy that ran on past the others' last entry of a term passed for a prefix. It also took silence for a fork. |
| Guard only a replica that has missed a move, as before | Dropped. The newer side was unguarded, and so voted for the older. |
| The side with the later members always wins | Dropped. If it has saved nothing since the fork, it has nothing to lose, and the operator would be asked for no reason. |
| Start an old folder's lineage at its checkpoint | Dropped. Replicas have different checkpoints, and would name the same term differently. It starts from the oldest whole term in the log, and what is older is one nameless epoch. |

## What it changed for operators

A node that returns after the others went on by trust used to discard its copy, even with acknowledged events in it. It now keeps it and stays out, until its shard's folder is emptied.

## Wrong turns

- Replicas [compare verdicts](../../docs/recovery.md#replicas-that-differ) apart from Raft. A forked copy lost that vote, and closed its state to copy the others'. To leave out the peers known to have forked was not enough,
  since the vote could come before the comparison. Only those known to share the history now count.
- A replica that has given way is empty, and so a prefix of both sides. It could have taken up the members of the side that it had just left, so it remembers which it chose.
- A pair that was replaced after a trusted start usually has a few events that the third node lacked. By lineage alone it looks like restored backups, and would have stopped the members.
  If both sides have data of their own and the pair has left the roster, it stands aside.
- A replaced node with nothing of its own stopped saying that the newer nodes were superseded, but still confirmed their roster. They could then start before the one member among the backups had answered.
  It now says neither. `TestFoundersThatStartFirstGoOnThoughMostWereReplaced` showed that once in three runs.
- A lone backup took a roster in which the others were still coming, since it showed no finished move. It then passed for a cluster, and stopped them. Any larger roster is now held back from it.

## Limits

- A crashed copy knows only the commit index that it last saved, up to 10 s earlier. If the others then go on by trust from the same epoch, what follows looks like a tail that was never acknowledged. It is [now set aside](../bugs/crashed-absentee-drops-events.md).
- Two histories that an earlier release forked can be [taken for one](../bugs/old-fork-unseen.md), if their logs keep no index in common.

## An independent test

All on real nodes, at about 1,000 to 5,000 changes a second, unless a Go test is named.

| Tried | Seen |
|---|---|
| `skewmon verify`: three nodes; six with four shards; three growing to six | 121 faults. Every promise held, and no node was apart. |
| The outside checker: one shard, four, and growth with drains | 19,655 of 19,655 true violations were reported. |
| One kill, freeze, wipe or rollback at a time, or all killed, while nodes were added and drained. Rollbacks went to any earlier copy, also the third release's. | 208 faults across 92 changes of members. Nothing was lost, and no node was apart. |
| The third release killed under load: on one shard, after a split and during one, with whole and with expired logs. Then a wipe, and rollbacks to its folders. | In 5 runs no event was missing, and a follower neither missed nor repeated a verdict. |
| Three founders restored across a split or one to three replacements, in 40 start orders | No disk lost an event that no other had. Where all three had been replaced, nothing joins the two sides, and both ran. |
| The restore tests, 14 times over with 8 threads on 2 cores | One hang, below. `TestSnapshotsThatStillRunApart…` passed 28 runs of 28. |

It found three faults.

- **Holders gave way to a copy that had left their shard.** `TestAMemberKeepsItsCopy…` had been given a save on the newer side. Without it, that side has nothing to lose, and discarded its copies.
  An emptied third holder then handed the newer members back to them, so they no longer counted the one with the data. In 3 runs of 16 the shard stayed down, saying that every member had lost its data.
  A copy now gives way only to a member that the shard is to have, and 36 runs of 36 came up. To ask also that the other's members be older failed in 4 of 12, probably because it too had taken the newer from the empty one.
- **A dismissed node left its shards on disk** if it heard of that before its replicas had started. That hung `TestANodeThatWasReplacedWhileItWasDownDeletesItsCopy` once in 14 runs.
- **A kept folder could not be read as its message said.** A trusted lone copy has no quorum. It needs its former fellows, which may be empty.

The first limit is the usual case of a wrongly trusted disk. An absentee that was killed just after 320 events gave them all up. Stopped cleanly, or killed 12 s later, it kept them.
It was left as a limit then: the operator has accepted that loss, and to keep every unconfirmed tail would leave a dead leader apart after a trusted start that lost nothing.

## A refusal removes its own witnesses

`TestBackupsThatRanApartLoseNothingIfTheyStartInTurn` stalled once in about 56 runs, with nothing lost. The founder that had taken the newer roster was never stopped, and it and the other two waited for absent members.
A roster was refused in two places. `settleDoubts` stopped all its members, but `tellOpinion` only the asker. Once the newcomers had stopped that way, no witness was left, and every later ruling was put off.
The log fits that, though it does not record who stopped whom. Both places now stop all members.

The first attempt to force it passed 8 runs of 8. Its founders were running, and so spent a second looking for a quorum before they gave an opinion, in which `settleDoubts` came first.
`TestAnOpinionThatStopsANewcomerStopsTheFounderWithItsRosterToo` keeps them from running. It failed 8 runs of 8, and passed 32 of 32 with the fix.

An opinion that rests only on the older side's quorum still stops only the asker. It compares no lineages, so it is no ground to stop nodes that are running.
A founder that is down at the refusal [is stopped by what the witnesses had said](../bugs/no-witness-left.md).
