# Empty nodes split a shard off again, and outvoted its only copy

An independent test of the operator's tools grew a cluster, lost two disks, and started all nodes with `--trust-disk`. The empty ones replayed the parent's log,
met the split, and made the child again as it was then. Those copies passed for sound, so they served old data, and could make the surviving copy give way.

A node now never forks a shard that had run before the node started. It starts that replica empty, which marks it as having lost its data, and so it waits for the
survivor. `TestEmptyNodesDoNotSplitAShardOffAgain` shows it. A node that restarts between a split and its own fork now copies the child over the network.

Two relatives went with it. A child's folder without `log/meta` was taken for a failed fork and emptied, even if it was the only copy. A fork now marks its folder
until it is whole, and nothing else is cleared: `TestASplitShardThatLosesItsMetaFileKeepsItsLog`. And if two replicas skipped a split's entry, by copying a checkpoint, the
child waited for `--trust-disk`. While the roster calls a shard young, its empty replicas now count as having lost nothing, once all three have answered:
`TestAYoungGroupStartsFromItsOnlyCopy`.
