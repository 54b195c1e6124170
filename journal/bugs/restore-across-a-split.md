# Archives from either side of a split left two shards judging the same predicates

An independent test of the storage fixes archived three nodes, added three more, which split the shard, and archived those. After the restore, parent and child both judged
the child's predicates for good. If the older nodes came up first, they saved events that vanished once the newer roster gave their processes another home.

The newest roster said that the child was born, but the parent's log was from before that, and only a young child's split was ever committed. And the older nodes were a whole
cluster by their own roster.

- A parent now commits any split that its log lacks. For a child that is already born, that entry founds nothing. The roster first records how many verdicts the parent has lost,
  or readers of the child would wait for those. `TestBackupsFromEitherSideOfASplitRestore` shows it.
- Nodes that start together [look for a newer roster](first-node-old-backup.md) before they run anything.
- If the older nodes already run, and their control shard confirms that it has fewer shards, a newer node marks its folder and refuses to start. Both sides keep their data:
  `TestNewerBackupsStayOutOfAClusterThatHasGoneOnWithoutTheirShard`.

Splitting the child off afresh would have needed no operator, but would discard what it had acknowledged since the restore.

Two faults were left: [verdicts that only the parent had](restored-split-loses-verdicts.md), and [a child that is in no archive](restored-split-has-no-child.md).

If the older side was not running when the two met, it still lost events: see [backups that ran apart](restored-apart.md).
