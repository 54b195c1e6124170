# A restore across a split left a shard with no copy

An independent test of the operator's tools archived six nodes, added a seventh, and archived that. Its roster had children that lay wholly on the older nodes, and so were in no archive.
They said `every member has lost its data` for good, also with `--trust-disk`, though their parents held their processes' events.

A restored parent [parted again](restore-across-a-split.md) from a child that was born, but founded nothing, since a second fork would pass for a sound copy.

The parent's leader now first asks the child's nodes and its own for a copy. If all say that they have none, the roster seats the child on the parent's nodes, those drop any empty replica of it, and the split founds it afresh.
It then moves to its holders. While a node is silent and no other has a copy, the parent waits. A child that loses its disks while its parent has not been restored still does not start afresh.

`TestAChildThatIsInNoArchiveIsSplitOffAgain` shows it.
