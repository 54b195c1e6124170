# Archives from either side of a move did not restore

An independent test of the operator's tools backed up six nodes in turn while a replica moved. After the restore a shard waited for ever for a node that was
running, or the cluster came up and could never change its members again.

The newest archive's roster spreads to all nodes, and was taken to describe their older disks. Four things followed, and each is mended:

- A node deleted a replica that the roster did not name. It now runs it until the shard's holders confirm that they are its only voters.
- An old disk listed a voter that no longer had the replica, and waited to hear it. After 2 s it now hears all the present holders instead.
- Shard 0's stored roster was older than the nodes', so no change matched its version. The store now catches up first.
- A roster was only ever asked for, and only from known members, so one from a newcomer never spread. It is now also sent to a peer that is behind.

`TestBackupsFromEitherSideOfAMoveRestore` takes each node's backup last in turn. Deleting a moved replica now takes one more call.

That test then failed once in about ten runs, and showed one more fault. The older archives can hold all the voters of their time, which go on by themselves. The newcomer's log
then won an election, and undid what they had acknowledged since the restore. A replica now gives up its copy if all its other voters are running without it as a voter:
`TestALateNewcomersBackupDoesNotUndoWhatWasSavedSinceTheRestore`. That shard is then restored from the older archives.

If two replicas of one shard move while the archives are taken, those may hold one copy, most of whose voters have left. Raft could never elect a leader, even with `--trust-disk`.
With that flag, the longest log now takes the present holders as its voters: `TestTheOneCopyInBackupsFromEitherSideOfTwoMovesRestores`.
