# After a restore, two rosters had one version

**Found by** looking for [the mistake with the rules](restore-forks-rules.md) elsewhere.

**How it showed.** A node was added and another drained during a rolling backup. After the restore, the nodes with the newest archives were slow to start, and `cluster add` succeeded meanwhile. When they started, shard 1 took no events. In other runs their roster undid the acknowledged change.

**Cause.** Shard 0 gave out a version and a member's number that those archives had already, and nodes compared rosters only by version.

**Fix.** A change of members waits for the same answers as a change of rules (`TestNoArchiveUndoesAChangeOfMembersAfterARestore`).

It cannot wait for every node: a late one looks like a dead one, which must stay replaceable. So numbers can still be given twice, and the two lines are told apart when they meet.

- A node takes no roster that lacks its last change of members, one of its shards or a member's number, or that differs from its own under one version. It asks shard 0.
- Shard 0 keeps its own roster, and gives it a version past the rival's. A replica whose node has the rival neither stores nor serves that.
- A node on the losing line takes that roster if it has the same number in both, and its own has no further split and no shard that has mostly moved. Otherwise it stops as `superseded`, and keeps its folder.

An archive may still undo a move that the cluster made by itself, within [the checks on backups that ran apart](restored-apart.md).

`TestALateArchiveUndoesNoChangeOfMembers` shows it. `TestNoRosterOverrulesOneOfItsOwnLine` checks that a cluster with one history sees no rival.

A test of the fix found a false `proven` after a postponed change under `--trust-disk`: until its date, a late shard judged by its archive's rules. Such a change is now refused (`TestTrustedDisksPostponeNoChangeOfRulesWithoutAShard`).

**Cost.** After all of shard 0's nodes restart together, `cluster add`, `drain` and `replace` get 503 until every shard has had a quorum. A shard without one could not move before either.
A node that only the late archives had as a member must be emptied and added again.
