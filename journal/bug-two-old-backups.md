# Two old backups restored together are not noticed

The project's own docs list it, and it is open. Two replicas of a shard are put back to old copies of their folders. Entries that only those two had saved are gone, and the
shard goes on. Whatever the third replica has is kept.

If the third is no newer than the copies, no replica can notice. The three disks are then exactly those of a group that stopped before those entries, so any rule that waited here
would also wait after every power cut. Only a sender knows, and it gets 409 at its next event. `TestTwoOldBackupsAreNoticed` shows it, as an expected failure.

An independent test showed that usually there is evidence: the third has committed entries that neither copy holds. It now logs a warning, as `TestTheNewestReplicaWarnsOfTwoOldBackups`
shows. It does not wait, because the documented restore from archives that were taken in turn has the same three disks, and would then always need `--trust-disk`.
