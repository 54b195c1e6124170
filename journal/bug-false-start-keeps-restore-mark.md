# A restore's mark outlived a run on the fourth release

A tester found that [the earlier fix](bug-rollback-then-upgrade.md) does not survive a false start. A backup of 29ccf4dc was restored with the new tool. Five orders then failed on the real binaries:

- One node, or two, began on this release without a quorum. All then ran on 29ccf4dc, and were upgraded.
- Two began on 29ccf4dc without a quorum. All then ran on this release.
- Two ran on 29ccf4dc, beside one on this release.
- A node with no shard first started after the others had run and been upgraded.

A node that still had the mark stayed unready, `waiting for the cluster's first rules`. As shard 0's leader it would draw another identity, which running clients refuse.

**Causes.** Any start wrote the spare roster, after which 29ccf4dc had no reason to store the roster again and so drop the mark. And the mark is one node's, while it speaks for the cluster.

**Fix.** A marked roster is never given a spare. A marked node asks its peers for their roster of the same version, and drops its mark if one has none. The leader draws an identity only after most of shard 0 has answered that question.
All five orders now keep one identity. `TestAnyReleaseStoresARestoredRosterAgainUntilTheClusterHasRun` and `TestARestoredClusterThatRanOnTheFourthReleaseKeepsItsIdentity` show the two halves.

**Cost.** A first start asks each member once more, and waits up to 2 s for one that hangs.
A start of 29ccf4dc counts as a run even if it had no quorum, so the restore is then as that release made them: it draws no identity, and without `--replace` a count may get no `gap` for the lost time.

**Seen in the code, and left.** A cluster that 29ccf4dc restored with `--replace` tells its shards so at the upgrade, since nothing records whether it has run. A count with no `size` then has a short `gap` in place of `clear`. To guess the other way could call lost time clear.

**Second opinion.** Both are open bugs. A cluster that has run has entries from after its restore, and one that had no quorum has none, so the logs differ. No fix was tried.
`TestACountHasItsRestoresGapAfterAFalseStartOfTheFourthRelease` and `TestAnOldRestoreLeavesNoGapAtTheUpgrade` are expected to fail. They edit the roster as that release would leave it.
So does the test of the identity above, whose cluster saves nothing first. A fix must make that one really run.
