# Events saved apart were lost once the newer logs had expired

The fix for [backups that ran apart](restored-apart.md#limits) left it, and its author read it from the code. A test then showed it. It has not been run on separate processes.

1. Three nodes hold two shards. Snapshots are taken, and each node has 100 more runs.
2. A fourth node is added, and takes shard 1 over from one that stays a member. The cluster saves until the log of that time has expired.
3. The node that left the shard and one that still holds it are put back. Under `--trust-disk`, on clocks from before the move, they acknowledge events.
4. All start. The holder copies a checkpoint from the newer nodes, and the other deletes its copy. Neither says that it has saved anything apart, and each sender's next event gets 409.

Three things can show that a copy has saved apart, and here none does. The roster lists only a member's last 64 runs. The newer logs no longer have an entry to compare. The time of saving is before the move.
If the logs have not expired, or the runs are listed, or the clocks are right, the same test keeps a copy.

What is left is the evidence of a healthy member that was long away during a move. [The same journal](restored-apart.md#runs-that-the-roster-does-not-list) shows two runs that cannot be told apart,
and what it would cost to keep every such copy. By the code, savers that were away at the last change of members are unlisted too, whatever their snapshots' age.

`TestUnlistedSnapshotsOnEarlyClocksKeepACopyThoughTheNewerLogsHaveExpired` was an expected failure.

If the holder's log has the higher term, it can be elected in place of being overwritten. It then says that it is ready, though it has 30 entries where the newer replicas have committed 274.
They say that nothing is being committed, and senders get 503. That happened in one repeat of the test, and again with the savers restarted four more times. The test now raises the newer nodes' term, so that it always shows the loss.

At first it did not show the loss, because the tests' early clock set back only the folder's time of saving, and not each shard's. It now sets back both, and the other tests of early clocks still pass.

By the code, a copy that has also lost its `meta` file is overruled in the same way. That was not run.

## Fixed

The two runs could be told apart after all, by [a lineage](../decisions/lineage.md) that never expires. `TestSnapshotsThatRanApartKeepTheirCopiesThoughTheNewerLogsHaveExpired` shows that both copies are kept,
and that the newer nodes go on, under a higher term and a lower one.
