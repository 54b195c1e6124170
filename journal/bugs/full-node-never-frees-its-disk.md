# A full node never freed its disk

A tester found it, at 29ccf4dc. A burst filled the smallest of three volumes, and then expired. The shard kept 0.1 MiB, but that node stayed full, also after a restart.

**Cause.** To delete took room at every turn.

- A replica expires by applying ticks, which it could not save. It also turned away all appends and snapshots, and `Reset` made a new segment before it deleted any.
- With two such nodes, no tick could be committed, so a lower `--disk` changed nothing.
- A machine that runs out of room goes back to its checkpoint, which frees what it wrote since. The log took that room each time, so each replay got less far. The seeded test found this one, in 1 of 40 stories.

**Fix.**

- A full replica asks the leader what has expired. If that is its whole log, it gets a snapshot. Otherwise it drops that much and copies a checkpoint, provided that two others are ready.
- A node keeps two ballast files while its volume is filling. The second is deleted only once history is due, so that other files or idle ticks cannot use it up.
- The log does not grow until a machine that ran out of room has got past that place. A run of entries ends at an expiry, so that its checkpoint comes first.

`TestAMemberThatItsOwnHistoryFilledReturnsOnceThatExpires`, `TestANodeThatItsOwnHistoryFilledReturnsOnceSomeOfThatExpires`, `TestNodesWithNoRoomLeftCanStillDelete` and `TestOnSmallDisksTheFlagsJustifyEveryExpiry` show it.

**Cost.** Up to 410 MiB of ballast, which comes out of the reserve. A replica that is full for over 3 s may copy a checkpoint that it could have replayed to. There are two new messages between replicas, of which an older leader warns.

**A wrong guess.** To let Raft's own snapshot in passed the simulation, and did nothing on real nodes. The leader's segments were 64 MiB, so it still had the expired entries, and saw no need for one.
After a restart it did not even know where the member's log ended, since its probes went unanswered.
