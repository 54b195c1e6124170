# Two old backups restored together were not noticed

The project's own docs listed it. Two replicas of a shard are put back to old copies of their folders. Entries that only those two had saved are gone, and the shard went on.

**Fixed for archives and copies,** which is how the docs say to back up. The bytes of an old copy are those of a replica that has lagged, but its folder was made later. A replica now writes down its folder's
time of birth once it is ready, and says in its reports whether that still holds. If most members are copies or empty while one has kept its own folder, the shard waits. A restore of all nodes has no such member, and goes on.
`TestTwoUnpackedBackupsMakeTheGroupWait` and `TestAnUnpackedBackupAndAnEmptyDiskMakeTheGroupWait` show it. Inode numbers and times of change would not do: some mounts renumber, and `chown` changes the latter.
The cost: to move two nodes' folders to new disks at once, and not the third, now takes `--trust-disk`.

**Fixed for snapshots, copies over the old folder and an earlier release's archives,** if the third replica has seen the two get further. An independent check lost 18 of 20 events in the last two cases, and showed that
a replica recorded nothing of its peers. A ready replica now tells the others, four times a second, which committed entry it has on disk. They store these marks once a second, and at once after the sender has restarted, as it does for a backup.
A replica whose log ends below a peer's mark counts as put back. That tells two old backups from one old backup and a replica that has lagged.

Archives that were taken in turn would look the same, so marks count for nothing in a folder that is itself a copy. Without times of birth, the time of change of a file that is written once says so. A `chown` then only voids the marks.
The tests are in `sim/marks_test.go`. The cost: one small synced file a second for each replica. And a restore of **all** nodes from snapshots of different moments, or over the old folders, takes `--trust-disk`, since it leaves the same disks as this fault.

**A limit if the third has been away since the snapshots were taken,** or went away within about a second of that. No fix is possible, since these runs leave the same three disks and the same messages:

1. All three commit up to 10. C is cut off, and A and B are stopped and started.
2. All three commit up to 10. C is cut off, and snapshots of A and B are taken. They commit up to 30, and are put back.

Only a sender knows, and it gets 409 at its next event.

So the sender now tells. A Go client opens each lane just after what it has had acknowledged, so a lane's first frame that skips a `seq` shows a loss, with no change to the protocol.
The node logs it, counts it and alerts (`TestASenderThatTwoOldBackupsHaveForgottenRaisesAnAlert`). Over HTTP a skipped `seq` is more often the sender's own mistake, so that raises nothing.

**Second opinion.** Agreed, for those two runs. They do not cover one machine that is rolled back with its memory, whose peers have seen it get further.
