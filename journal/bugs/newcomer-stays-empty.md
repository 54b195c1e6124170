# A newcomer that restarted during `cluster add` got no replica

A tester found it on real processes. 29ccf4dc has it too. A fourth node was killed just as it was added, and started again after 2 s.
The command succeeded, but the node never got a replica. A second `cluster add` changed nothing.

**Cause.** The end of a split rightly gives nothing to members that are down. But only that, or a change of members, ever spread the replicas.

**Fix.** `Roster.Even` spreads them if that moves any. The balancer calls it while all nodes are healthy, and so does a repeated `cluster add`.
Each such move makes the counts more even, and a swap leaves them as they are. So a node that keeps restarting causes no endless moves.

**Tests.** `TestANewcomerThatWasDownAsItsShardSplitGetsAReplica` runs real nodes. `TestANewcomerThatMissedItsSplitGetsAReplicaWhenAddedAgain` and `TestEveningOutEnds` check the roster.

**Cost.** The first command still ends with the newcomer empty, as its table shows. The replicas follow within one `--rebalance`, if the volume has room. With `--rebalance 0` the command must be repeated.

**Also considered.** The growth could wait for the newcomer. One that never returned would then keep the cluster from rebalancing, and the command from ending.
