# A newer archive undid what older ones had saved since the restore

This was left open by the fix for [archives from either side of a split](restore-across-a-split.md). The older nodes were restored, saved events and stopped. When all started together, the newer
roster won, and those events were gone. A test written for the fix showed the same across a plain move: the newcomer's log had the higher term, and 16 of 36 events were lost.

Only a running cluster could say that it had gone on. Nothing on disk told an old archive that had run again from one that had not.

A folder now records when its node last began to save events, and a roster when the cluster last grew. A node that has saved since then holds a newer roster back, ignores its
new members, and asks its fellow holders:

- If most of a split's parent's holders are in the same case, they are from backups, since a child runs only once most of them have its roster. The newer nodes are stopped, and keep their folders.
- If all holders of a shard that moved are, the roster waits until they run. The newcomer then gives way, as it does to any running group.

So a wrong clock can make a node ask, but cannot stop a cluster. `TestBackupsThatRanApartAcrossASplitLoseNothing` and `TestBackupsThatRanApartAcrossAMoveLoseNothing` show it.

Terms and log positions could not do this, since the restored side uses the same ones again. Handing the events to the child would have raced with their senders.

It costs one small synced write in each run.

## Clocks that are earlier than the growth

A review found that such clocks hid the case again. A folder now also records the time of birth of a file that is written once, which no archive keeps. So it knows without a clock that it has
saved events since it was unpacked, and under which roster. `TestArchivesThatRanApartOnEarlyClocksLoseNothing` shows it, and `TestArchivesThatHaveNotRunGiveWayToASplit` the other side.

Snapshots of whole disks keep that time too. So each run that saves anything draws a name, and a roster that grows lists the last 64 of each member that is in touch. A folder whose last run is not
among them has run apart, whatever its clock says. `TestSnapshotsThatRanApartOnEarlyClocksLoseNothing` shows it, and a second test does for an earlier release's backups. The clock alone decides only if no holder that saved is listed, or its snapshot is over 64 runs old.

## Moves that the ruling let through

An independent test of the fix lost events in more ways, on right clocks. The tests are in `apart_move_test.go`.

- **Most of a shard's replicas had moved.** The newcomers were a quorum of their own, and the founders deleted their copies. Such a move is now refused, as a split is. That also ends the case in which
  two were replaced, the founders started first, and nobody became ready.
- **One founder was down** while the other two saved. It took the newer roster, and its answer let the others take it. Now every node asks. A quorum that still has the old roster proves a restore, and one that has saved is enough.
- **The shard had moved to nodes that were members already,** by a drain or to even out the load. Nothing had counted that as growth.
- **The founders started in turn.** Only real processes showed this. The first did not wait for a fellow that the newer roster had dropped.
- **Only rules or a retirement** had been confirmed. They now mark the folder as events do.

The cost: a node that has missed a split or a whole move keeps its old roster while the shard's other old holders are all silent, unless it has `--trust-disk`. A change of members asks each member one question first.

## Backups from the middle of a move

Their roster already named the newcomers, so the newer one was not doubted. For a shard that is moving, a node now goes by its replica's own voters, and a holder counts as behind only if it has the same ones.
No move can end while a quorum still has those. The end of a move counts as growth. `TestBackupsFromTheMiddleOfAMoveThatRanApartLoseNothing` shows it.

## Runs that the roster does not list

A snapshot on an early clock still lost what it had saved, if it was over 64 runs old, or if none of those that saved was up at the last change of members.

These two runs leave the same evidence:

1. Snapshots are taken after run 3. The cluster has 100 more runs, and splits. The snapshots are put back, and save events in a run 4 of their own, on clocks from before the split.
2. The cluster saves those events in its real run 4, and the snapshots are taken after that. It has 99 more runs, and splits. The snapshots are put back, and save nothing.

In both, the older folders have four runs, the same events and an early time, and the roster has the last 64 of 103 runs. Once those events have expired from the newer nodes, they hold nothing else that differs.
In the first the older side must be kept. In the second it must give way, or all that was saved since is lost. For savers that were down at the change, the roster has no names, and any number of runs will do.

A roster with every run of every member that there has ever been would tell more apart. It would grow with each restart, and would still lack the runs of a member since it was last asked.

So in both the older side now [stands aside](../../internal/store/README.md#a-copy-that-has-saved-events-apart), and the operator chooses. That takes a quorum with the old roster, which healthy nodes never are.
The tests are in `apart_unlisted_test.go`.

The cost: such backups ask even if they have saved nothing. And a node that has missed a split or a move waits for a silent fellow if the roster lists neither, until it is given `--trust-disk`.
At first not even that ended the wait, so a test of the fix could not revive a shard (`TestTrustingANodeThatMissedAReplacementGivesItsShardAQuorum`).

## A saver that meets the newer nodes alone

One saver was down at the last change of members, and the other had left the cluster. The first met the newer nodes, took their roster and was overwritten. The second deleted its copy.
An independent check also lost the events on right clocks with every node listed, when the third holder kept its newer folder or all were given `--trust-disk`.

Waiting cannot mend this. Every healthy node that was down during a replacement has an unlisted last run, an earlier time and a fellow that has left, and that fellow never answers.
Nor is it enough to refuse what Raft sees as an overwrite. On real processes both histories had the same terms at the same indexes, and Raft joined the logs without noticing.

So the folder's mark now names each run's first saved entry by its index and checksum:

- A replica that has missed a move, and whose run is unlisted, asks its peers for that entry. It follows none that has another there, copies no checkpoint from one, and does not make one wait for its log.
- A node that has left deletes its copy only once a newcomer is found to hold that entry. Otherwise it stands aside, or just keeps the copy if it is still a member.
- A node sends its roster to the members when it starts. Without that, a running pair was overwritten before gossip told it of the move.

A healthy node's entry is in the cluster's log, so it goes on. `TestUnlistedSnapshotsLoseNothingThoughTheReplacedOneStartsLast` and the rest of `apart_landmark_test.go` show it, with `landmark_test.go` in the simulation.

The cost: the two histories are not merged, so the operator [chooses one](../../internal/store/README.md#a-copy-that-has-saved-events-apart), and until then the newer nodes answer without those events.
A dead node that was replaced keeps its folder if it returns after its entries have expired. The replicas' queries and reports are a few bytes longer.

## Two small moves

A rerun of an independent check stopped shard 0 as `superseded` in about a quarter of its runs. Two holders of shard 1 had been replaced, and one newcomer's roster was from before the second move ended.
The restored nodes of shard 0 took that roster and then the last, each as a small move. Shard 1's holders refused the two together, and stopped them.

A node that has saved apart now takes no move of another shard while its holders may have too, until one of them has taken it. `TestBackupsOfAnotherShardThatRanApartTakeNoMoveBeforeItsHolders` shows it.
Before it takes any roster, it also asks that roster's members for a later one. Without that, `TestBackupsOfAReplacedPairThatHaveSavedTurnTheMembersAway` failed 3 of 30 runs.
By the code, it can still happen if the last roster arrives after the holders have taken the first, and before they have made that move. The folders are kept.

## Limits

Once the newer logs have expired at that entry, only the runs tell. An unlisted saver that still holds the shard is then overruled by a fellow with a newer folder. The saver that has left keeps its copy,
unless it is still a member, is unlisted too, and had an early clock. Keeping that one would leave a dead copy outside the disk budget of every healthy member that was long away during a move.
This is the known issue [`saved-apart-overruled`](saved-apart-overruled.md).

If both sides are running when a partition heals, the staying saver can be overwritten in the moment before it hears of the roster. This was read from the code, and [later seen and fixed](healed-fork-overwritten.md).

At first the guard also kept out a healthy replica that had lost its `meta` file. With no record of the voters, it took every peer for one that had moved on. `TestASplitShardThatLosesItsMetaFileKeepsItsLog` failed in about 4 runs of 10, and showed it.

## Since

The times, births, runs and single entries above were all replaced by [a lineage](../decisions/lineage.md), which closed those limits. The ruling on rosters remains.
