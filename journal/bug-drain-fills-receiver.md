# A drain fills the node that receives a shard

Open. A tester found it; 29ccf4dc does not have it. Six nodes on 100 MiB volumes held two shards at their budgets. `cluster drain` never ended, 4 times of 4.
The receiver's volume filled, and its other replica fell behind for good. One crash then stopped that shard. With 200 MiB volumes the drain ends.

**Cause.** Since [the fix for added nodes](bug-adding-a-node-deletes-history.md), `quota.share` gives a shard what the node's other replicas leave unused.
One that is still copying counts as empty (`held.measure`), and reports nothing until it serves (`surveyRoom`). So both shards keep their whole budgets.

**Test.** `TestAShardAndOneThatMovesInShareTheDisk` is expected to fail. It shows the budgets from such reports, and runs no drain. A fix needs a test that does.

**No fix has been tried.** To halve both budgets at the change, as 29ccf4dc did, deletes history that fits.
A copying replica should instead report on its disk, and count as large as its peers say that the shard is. History shared since a split must still count once, though that replica does not yet know where the two parted.
