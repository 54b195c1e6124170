# A split in a rolling upgrade left the new shard a replica short

A tester found it, from 29ccf4dc. Two nodes were upgraded and had the shard, and the third only stored its log. `cluster add` then split the shard. One kill of an upgraded node stopped the new shard, even after that node returned, until the third was upgraded. Nothing was lost.

**Cause.** A replica forks when its judge applies the split, and the old node applies nothing after a handover. The roster still gave it a seat in the child.

**Fix.** Before a split enters the roster, the parent's holders are asked for their judges. It waits while one is older than the judge in charge, and `status` names that node. A holder that is down is not waited for, so splits go on without one as before. One that is in touch but too slow to answer is asked again.
`TestASplitWaitsForAHolderThatMustBeUpgraded` shows it, and both of the tester's cases pass on the real binaries.

To hold back the split's entry instead would not do: by then the roster has given the child its processes, and their events would be refused.

**Cost.** One call to three nodes for each split. `cluster add` in mid-upgrade does not end until the old holder is upgraded.

**A second way.** The old node may be down when the split is made, and return on its old binary. It then had no replica of the child, so one more kill stopped that shard until it was upgraded. That was seen on the real binaries too.
By the code, the same followed if the handover came between the question and the split's entry. Nothing records which release a silent node runs, and to wait for every silent one would stop all splits beside a dead node.

**Its fix.** Once the child runs, the holders are asked again. One that is down or old gives its seat in the child to another node, so the child has three replicas that run. `TestASplitBesideAnOldNodeThatIsDownCountsOnItOnceItIsBack` shows it.
The seat stays only if no other node that is up has room for it. To move it anyway would delete history for the sake of a third replica, which the upgrade brings.
