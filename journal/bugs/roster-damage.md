# A damaged roster made a node found a cluster over its own data

An independent test of disks flipped one byte of `roster`. The node took itself for new. A lone one founded a cluster with another number of shards, said that it was
ready, and panicked on reads. The first node of a grown cluster overwrote its roster with a cluster of one.

The roster is now stored twice, and either copy mends the other. A node that has a damaged roster or any shard's folder counts as used: it founds nothing,
keeps others from founding, and waits for a member with the reason in `/readyz`. `TestALoneNodeNeverFoundsAClusterOverItsData` shows it.

It costs one more small file for each change of the roster.
