# A shard that moved to three new nodes took its disks for full

A tester found it. With default flags and 59 GB free, `cluster add` of three nodes gave the moving shard's senders 429 `disk_full` for most of the move: 2.4 s, or 19 s with one newcomer frozen. 29ccf4dc refused nothing, so the ceiling of this release made it.

**Cause.** The ceiling went by the reports of the shard's future holders. One that is still copying reports nothing, and silence counts as no room. With one newcomer the other two made a majority, so no test saw it.

**Fix.** During a move, the ceiling is the higher of those that the present and the future replicas give. The budget, which deletes, still goes only by the future ones. `TestAMovingShardHasTheRoomOfWhicheverDisksCanSave` shows it.

**Cost.** The leaving replicas are surveyed too.
