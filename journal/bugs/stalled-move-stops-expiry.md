# A stalled move filled the disks that it was leaving

A tester found it on real processes; 29ccf4dc does not have it. Three nodes on 100 MiB volumes had history at its budget. Three more were added, and one froze as it began to copy.
After 25 to 45 s the shard that was not moving gave 429 `disk_full` until the thaw. With default flags and all three frozen, both shards refused everything.

**Causes.**

1. Two old replicas were voted out, but were deleted only once the whole move had ended. They applied no more expiries, and their hard links kept all the history from before the split.
2. A moving shard's budget came only from its future holders. One that has never reported fits anything.
3. A replica that was moving away did not count against its node's volume.

**Fix.**

- A replica is deleted once a holder confirms, through a quorum, that the group has removed it and has all its voters. It still checks first that the others hold its data, which matters after a restore.
- A moving shard must also fit the volumes that it leaves, and counts there beside their other shards. That is the budget which it would have had by staying, so it deletes nothing more. `--disk` still counts only the replicas that stay.

**Tests.** `TestHistoryGoesOnExpiringWhileAMoveStalls` runs real nodes with hard links, with one newcomer stuck and with three. Both fail without the fix.
In the tester's runs nothing is refused now, and no volume passes 77%. A stalled move was also restarted, reversed, backed up and restored, and lost nothing.

`TestAMovingShardHasTheRoomOfWhicheverDisksCanSave` had full volumes that were exactly the size of their history, and demanded twice that as the budget. That is this fault.
Other files now fill those volumes, and it demands the same.

**The first fix counted a leaving replica at once.** A tester's growth on tight volumes then lost a quarter of its violations, since both halves grow a little at a split. It now counts once the move has taken 5 s.

**Cost.** A move to larger volumes raises the budget only when it ends. Without hard links, what a leaving replica shares is still taken for linked, so a long stall can refuse events there.

| Also considered | Why not |
|---|---|
| Bound the budget by the present voters | On the way there are two or four of them. One small disk, or an old and a new one, would then count as a majority, and delete history. |
| Keep the voted-out replicas as learners, so that they go on expiring | It changes how Raft's members move, and keeps both halves on every old node. |
| Count a leaving replica's links on the disk | They vanish while it is deleted. Three nodes would then report at once that the history is stored twice. |
