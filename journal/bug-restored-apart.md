# A newer archive undid what older ones had saved since the restore

This was left open by the fix for [archives from either side of a split](bug-restore-across-a-split.md). The older nodes were restored, saved events and stopped. When all started together, the newer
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

**It stays open** for snapshots of whole disks, filesystems with no times of birth, and archives that an earlier release wrote. `TestSnapshotsThatRanApartOnEarlyClocksLoseNothing` is the expected failure.
Such a folder cannot tell whether its last run came before the snapshot or after the restore. Doubting it always would stop the newer nodes in every restore across a split, and lose their events.
The newer side could tell, if it kept the name of every run of every member. That has not been built.

## Open: moves that the ruling lets through

An independent test of the fix lost events in two more ways, on right clocks. No fix has been tried for either.

- **Most of a shard's replicas had moved.** The newcomers are a quorum of their own, so they do not give way, and the founders delete their copies. 24 of 48 events were gone. Such a move should be refused, as a split is.
  `TestBackupsThatRanApartAcrossTheMoveOfAWholeShardLoseNothing` is the expected failure.
- **One founder was down** while the other two saved. It has not run apart, so it takes the newer roster, and its answer lets the others take it too. The ruling should go by a quorum, and a holder that lagged should ask as well.
