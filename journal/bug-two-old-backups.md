# Two old backups restored together are not noticed

The project's own docs list it, and it is open. Two replicas of a shard are put back to old copies of their folders. Entries that only those two had saved are gone, and the
shard goes on without a word. Whatever the third replica has is kept.

No replica can notice. The three disks are then exactly those of a group that stopped before those entries, so any rule that waited here would also wait after every
power cut. Only a sender knows, and it gets 409 at its next event. `TestTwoOldBackupsAreNoticed` shows it, as an expected failure.
