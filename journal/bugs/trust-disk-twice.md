# A restore across a split needed `--trust-disk` twice

An independent test archived three nodes, added a fourth, and archived that. It restored all four with `--trust-disk`. The new shard never ran, and asked for that very option. A second start with it worked.

Only the fourth archive has the child. Its other two seats are on older nodes, which hear of it only from the newer roster.
`Node.hold` trusted a disk only under the roster with which the node started, so those two empty replicas did not follow the one copy.

The trust now extends to a roster with a whole split or move that the node has missed, while it has saved nothing since its start. A node that was left running with the option
sees each change begin, or has saved events, so it still accepts no later loss.

`TestAChildWithOneCopyIsRestoredAtTheFirstStart` shows it.
