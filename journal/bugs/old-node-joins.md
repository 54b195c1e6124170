# A node of the fifth release could join a cluster that had outgrown it

**Found by** reading. The first use of sets, labels or tokens waits until every member is upgraded, since an old node cannot read them. Nothing asked the same of a node that was added later.

**Fix.** `cluster add` asks each newcomer the question that only the sixth release and later ones answer. It does so whether or not those features are in use, since such a node can judge no shard of the cluster in any case.

**The fix's own bug.** A new node that had just started was often taken for an old one, which failed the tests of nested splits. It drops its connections as it learns its cluster, and that looks like an unknown call. It is now asked a second time.

**What is left.** A member that is put back on an old binary by hand is not refused.

**Test.** `TestANodeOfTheFifthReleaseIsAddedOnlyOnceItIsUpgraded`.
