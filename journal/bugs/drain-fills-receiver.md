# A drain filled the node that received a shard

A tester found it; 29ccf4dc does not have it. Six nodes on 100 MiB volumes held two shards at their budgets. `cluster drain` never ended, 4 times of 4.
The receiver's volume filled, and its other replica fell behind for good. One crash then stopped that shard.

**Causes.**

1. Since [the fix for added nodes](adding-a-node-deletes-history.md), a shard gets what the node's other replicas leave unused. One that was still copying counted as empty, and reported nothing. So both shards kept their whole budgets.
2. With default flags the volumes set the budget, and only a majority of them counted. That is meant for one disk that is small. It also overruled the one node that had two shards.

**Fix.**

- A replica that has yet to catch up takes a peer's footprint for its own, with the bytes at which the shard parted from its relatives. It reports on its disk from the start.
- Each node's share of its volume bounds the budget (`quota.Fits`). A volume that is smaller than most counts as the usual size, so it still deletes nothing.
- A blank replica that moves in beside another takes no entries until the free space can hold it. A copy can be quicker than the expiry that makes room for it.
- A swap by `--rebalance`, or at the end of a growth, needs room for both shards on both nodes. If that would expire history, it is not made.

**Tests.** `TestADrainEndsThoughTheReceiverCannotHoldBothShardsAsTheyAre` and `TestAShardWaitsForRoomBesideAnotherAndExpiresNothingThatFits` run real nodes, and fail without the fix.
They replace a marked test that fed `sizesOf` the faulty reports themselves, and so could never pass. `TestBusyShardsStayWhereASwapWouldExpireHistory` covers the swap.
In the tester's runs the drain now ends within 5 s, with the receiver at 63 MiB, or 71 with default flags.

**Cost.**

- History that does not fit the receiver expires on all three replicas, now also with default flags.
- A move to a node that has no room waits until it has, and logs that.
- Volumes that are mostly full of history are not rebalanced.
- A replica that is not serving asks a peer ten times a second. Nothing is added to the path of an event.

**What went wrong on the way.**

- The wait first demanded the whole reserve of 1 GiB. A large disk with less than that free would never have taken even an empty shard.
- It also ended once the shard had expired enough, though the peers' logs still had those entries. The receiver then filled for a moment, in one test run of about fifteen. Their logs count now.
- Counting each node's share spread [another fault](old-split-counts-twice.md) from clusters of four nodes to those of five.
- To halve both budgets at the change, as 29ccf4dc did, was not tried. It deletes history that fits.
