# Two old backups restored together were not noticed

The project's own docs listed it. Two replicas of a shard are put back to old copies of their folders. Entries that only those two had saved are gone, and the shard went on.

**Fixed for archives and copies,** which is how the docs say to back up. The bytes of an old copy are those of a replica that has lagged, but its folder was made later. A replica now writes down its folder's
time of birth once it is ready, and says in its reports whether that still holds. If most members are copies or empty while one has kept its own folder, the shard waits. A restore of all nodes has no such member, and goes on.
`TestTwoUnpackedBackupsMakeTheGroupWait` and `TestAnUnpackedBackupAndAnEmptyDiskMakeTheGroupWait` show it. Inode numbers and times of change would not do: some mounts renumber, and `chown` changes the latter.
The cost: to move two nodes' folders to new disks at once, and not the third, now takes `--trust-disk`.

**Open for snapshots of whole disks,** and where the filesystem keeps no times of birth. An independent test showed that the third replica usually has committed entries that neither copy holds, and it logs a warning
(`TestTheNewestReplicaWarnsOfTwoOldBackups`). By itself that is no evidence, since these runs leave the same three disks:

1. B is cut off at entry 10. A and C commit up to 20, and all stop. A is put back to entry 10. Nothing is lost, and the shard must recover by itself.
2. All three commit up to 20, and C stops. A and B commit up to 30, and both are put back to entry 10.

Only a sender knows, and it gets 409 at its next event. `TestTwoOldBackupsAreNoticed` shows it, as an expected failure.

**A fix is left to try.** An independent check showed that the two runs look alike only because a replica records nothing of its peers. If each stored how far the others had synced, the third could wait whenever
most are below their marks. That would also catch two cases in which the same check lost 18 of 20 events: backups that are copied over the old folder, which keeps its time of birth, and archives from an earlier release, which record none.
