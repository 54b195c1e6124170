# A shard that lost all its disks started again empty

An independent test of disks wiped the three nodes of one shard, in a cluster of six. They formed the shard anew, all nodes were ready, and reads answered 200 without
its events. Three empty founders were always taken for a new group.

The first roster now says that the cluster is being founded. The first rules wait until every shard has formed, and a node that hears of any rules clears that mark
in its own roster, which is what it gives to empty nodes. Without the mark, empty replicas wait and say why. Rosters of earlier releases have no mark, so they need no migration.
`TestAShardThatLosesEveryDiskDoesNotStartAfresh` shows it, also for shard 0.

Recording this as a second version of the roster was considered, but would have left a time in which events were saved and the shard still counted as new.
The cost is that a new cluster takes no events until all its shards have a quorum.
