# A fork of the first three releases went unseen after an upgrade

[The lineage's design](../decisions/lineage.md) listed it as a limit, and a review found that it is one only in part. Backups had run apart from their cluster under one of those releases, and a log had expired at that term.

**How it showed.** On three nodes of ddd3f41 with `--disk 8MiB`, a backup and a lagging node ran apart for 23 s. After the upgrade, that node copied the others' checkpoint and was ready, with no word of its own events.
It did so too when the two logs kept no index in common.

**Cause.** A lineage names each term by its first proposal, which was gone. Any two such nameless epochs passed for the same.

**Fix.** A lineage that is sent for a comparison now carries an excerpt of its log (`replica/excerpt.go`). A nameless epoch is another history's if:

- the logs differ at the shorter one's last data;
- the longer has expired past that, and the shorter has an event that arrived after the longer's oldest;
- or the shorter ends in a later term than the longer had there.

No new exchange between replicas was needed, as had been thought: a query already has the asker's last data. The excerpt comes last, where 29ccf4dc passes over it. A node that rules on a move or a split asks each witness a second time.
Both real runs now keep the copy and say so, and a node that had only lagged past the others' log still rejoins. `TestAnOldReleasesForkIsFoundThoughItsStartHasExpired` plays seeded forks and prefixes.

**Cost.** An entry or two is read for each comparison, while either side's last data is an early release's. A replica that lagged to just before the others' oldest event is taken for forked if those two events were saved out of order, or the cluster's time went back between them. It then waits to be emptied.

**Wrong guess.** Ticks were to give the dates, but those releases' have none. The frames' times of arrival serve instead.

**What that left** needs logs with no index in common. These two runs then leave the same disks:

1. C is stopped at entry 20. A and B go on, and expire up to 50.
2. C and a backup run apart from entry 10 to 20. Then A and B go on from 10 in the same term, and expire up to 50.

C must rejoin in the first, and be kept in the second. What it gives up is older than every event that the others keep.
The first release recorded no arrivals, and a log with no events has no date, so there the events that are given up may be newer. The senders' own times were not tried as evidence.

**Second opinion.** Not a limit. To set C's log aside and rejoin is right in both runs, and costs only disk. Nor need the disks be the same: in the second run, C may hold events that the others' checkpoint has never counted.

**The rest of the fix.** A log that ends with an early release's data is set aside before it goes, unless a peer has that entry or names its epoch (`Lineage.Proves`).
That covers a leader's snapshot, a history that supplants it, and a folder that a move leaves behind. The last has a test only of its parts.
`TestAnOldLogThatCannotBeComparedIsSetAsideBeforeItGoes` replaces the expected failure, which asked for the two runs to be told apart. A first try passed it and still lost the log on real nodes of ddd3f41:
that release had not saved its commit index, so the lineage was empty. Entries beyond the lineage now count too.

**Cost.** A replica that had only lagged past the others' whole log at that upgrade keeps its old one too, and names the folder.

A second reader checked the tests that were replaced, and found them no less strict.

## That fix filled the volume of a node that had only lagged

A tester found it, from ddd3f41 with `--disk 40MiB` on volumes of 50 MiB. The node set its whole log aside, filled up and never rejoined, so one more kill stopped the shard. I had named that as a cost, but a history at its budget usually takes over half of its volume.

**Fix.** A log that is only unproven is set aside if the volume has room for all of `--disk` beside it, or if it takes under 1% of the volume (`quota.Disk.Spares`). Otherwise it goes, with a warning. A volume's size may delete history, and the others have expired all that is as old.
The test is against `--disk`, and not the log's own size, since a short log can be followed by a full one. A log that is known to have run apart is kept whatever the room, and so is that of a node which is left with no shard.
`TestALogThatLaggedLeavesItsRoomToTheRefill` and `TestAVolumeSparesOnlyWhatItsHistoryWillNotNeed` show it. The tester's script passes, and with `--disk 16MiB` the log is still set aside. A folder that a move leaves behind follows the same rule, with no test of its own.

**What is left.** On such a volume, a fork that passes for a lag loses its own events. `TestAnOldForkThatPassesForALagIsKeptWithoutRoom` is expected to fail. To copy the folder before the upgrade, as the guide suggests, keeps them.

## The upgrade now refuses

That code is now [the bridge](../decisions/bridge.md), and cannot change. So the node checks before it runs it: if the bridge might find no room to set a log aside, the node does not start, and says how much it needs.
One node cannot tell whether its log will be the one, so the check stops some that were in no danger. `--folder-copied` lets those go on. Today's replica sets such a log aside whatever the room, since it can meet only one that it has half copied.

Hard links to the old log were weighed, and would need no room at first. But they keep all that expires afterwards, which is the full volume of the last section again.

`TestTheBridgeDoesNotRunWhereItCouldDeleteAnOldLog` shows the refusal, and `TestAnOldForkThatPassesForALagIsKept` now passes. `TestALogThatLaggedLeavesItsRoomToTheRefill` demanded the deletion, and is gone.
