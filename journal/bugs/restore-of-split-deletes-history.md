# Restoring a cluster that had split deleted history

A tester found it. Volumes were 40% full, with default flags. After `cluster add`, `backup` and `restore` on the same volumes, 1,120 of 5,520 events expired within seconds. 29ccf4dc lost 2,237.

**Cause.** A backup takes each shard from another replica, and replicas end their segments at different entries. The [merging of related logs](split-history-copied-twice.md) needs equal ends, so the common history took room twice, and the budget fell.

**Fix.** `restore` appends a related shard's entries to a new log, which follows its relative's ends and links to its files, as in a refill. It does so a segment at a time, so there is never a second copy. The check for room no longer counts that copy, which would have refused any volume that was over half full.

`TestARestoredNodeStoresTheCommonHistoryOfASplitOnce` shows it. In the tester's run a node now has 73 MB where it had 130, and nothing expires.

**The first fix shared only the logs.** A second tester's history was two fifths verdicts, and its restore onto like volumes ran out of room. Full files of verdicts and indexes are now compared and linked as they are copied.

**Considered.** Taking related shards from one replica fails once no node holds them all, and does not help backups that exist.

**Cost.** A restore writes a related shard's log twice. Its check for room is only a lower bound for such shards, so it may run out of room midway. It then empties the folder, and says why. The backup itself still has the common history twice.
