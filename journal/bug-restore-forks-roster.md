# After a restore, two rosters had one version

Found by looking for [the mistake with the rules](bug-restore-forks-rules.md) elsewhere. A node was added and another drained during a rolling backup. After the restore, the nodes with the newest archives were slow to start, and `cluster add` succeeded meanwhile. It gave out a version and a member's number that those archives had already. When they started, shard 1 took no events. In other runs their roster undid the acknowledged change.

A change of members now waits for the same answers as a change of rules. `TestNoArchiveUndoesAChangeOfMembersAfterARestore` shows it.

**The cost.** After all of shard 0's nodes restart together, `cluster add`, `drain` and `replace` get 503 until every shard has had a quorum. A shard without one could not move before either.

A dead member must stay replaceable, so shard 0 cannot wait for every node. It does not hear of a roster that only absent nodes have, if every shard runs without them. Nor do its own steps in a move or a split wait. Starting the newest archives first, as the manual says, covers both. They stay open, and `TestAMembersNumberInALateArchiveIsNotGivenOutAgain` is the expected failure for the first.
