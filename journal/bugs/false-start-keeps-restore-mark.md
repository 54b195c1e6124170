# A restore's mark outlived a run on the fourth release

A tester found that [the earlier fix](rollback-then-upgrade.md) does not survive a false start. A backup of 29ccf4dc was restored with the new tool. Five orders then failed on the real binaries:

- One node, or two, began on this release without a quorum. All then ran on 29ccf4dc, and were upgraded.
- Two began on 29ccf4dc without a quorum. All then ran on this release.
- Two ran on 29ccf4dc, beside one on this release.
- A node with no shard first started after the others had run and been upgraded.

A node that still had the mark stayed unready, `waiting for the cluster's first rules`. As shard 0's leader it would draw another identity, which running clients refuse.

**Causes.** Any start wrote the spare roster, after which 29ccf4dc had no reason to store the roster again and so drop the mark. And the mark is one node's, while it speaks for the cluster.

**Fix.** A marked roster is never given a spare. A marked node asks its peers for their roster of the same version, and drops its mark if one has none. The leader draws an identity only after most of shard 0 has answered that question.
All five orders now keep one identity. `TestAnyReleaseStoresARestoredRosterAgainUntilTheClusterHasRun` and `TestARestoredClusterThatRanOnTheFourthReleaseKeepsItsIdentity` show the two halves.

**Cost.** A first start asks each member once more, and waits up to 2 s for one that hangs.

## A false start of the fourth release

That fix took any start of 29ccf4dc for a run, even with no quorum. The restore then drew no identity, and a count with no `size` could call the lost time `clear`.
And a cluster that 29ccf4dc had restored with `--replace`, however long ago, got a needless `gap` at the upgrade. A second opinion found that neither is a limit, since the logs differ.

**Fix.** A node that starts asks its shards' logs. If one has no proposal after the backup's last entry, the shards are told of the restore. If that is true of all, the mark is put back.
An alias alone no longer counts as a restore. Only a peer that holds a shard can take the mark away, since one that holds none has no log to ask.

`TestACountHasItsRestoresGapAfterAFalseStartOfTheFourthRelease`, `TestAnOldRestoreLeavesNoGapAtTheUpgrade` and `TestFalseStartsOfTheFourthReleaseLeaveEachRestoreItsOwnIdentity` show it.
The test of the identity above now really runs its cluster first, as the second opinion asked. The five orders still keep one identity on the real binaries.

**Cost.** A restored folder's log is opened twice at a start. A node with no shard names no cluster to clients until it has the rules.
A node that was down all the while that the others ran on 29ccf4dc cannot know so. If it leads later, a count with no `size` gets that short `gap` once. `TestANodeThatMissedItsClustersRunLeavesNoGap` is expected to fail.
That is no limit, since the log shows the run once the node has caught up. To drop the mark then was not tried.

**Wrong guesses.** The folder's `birth` file seemed enough, but it stays as the restore wrote it on a file system that keeps no births, and under the earlier releases.
A node with no shard also took the mark away by announcing its roster, and then gave an early client the identity that was about to be replaced.

A second reader checked the tests that were replaced, and found them no less strict.

**[The new judge](../decisions/taking-over-from-the-old-judge.md) does not end it.** Coming from the fourth release, the bridge leads first and publishes that gap, and the bridge cannot be changed.
