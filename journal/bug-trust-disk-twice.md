# A restore across a split can need `--trust-disk` twice

An independent test archived three nodes, added a fourth, and archived that. It restored all four with `--trust-disk`. The new shard never ran, and asked for that very option. A second start with it worked.

Only the fourth archive has the child. Its other two seats are on older nodes, which hear of it only from the newer roster.
By reading, the cause is that `Node.hold` trusts a disk only under the roster with which the node started, so those two empty replicas do not follow the one copy.

No fix has been tried. The limit keeps a node that was left running with the option from accepting later losses, so it cannot simply go.
What is left to try: extend the trust to the rosters that the node learns before it is first ready.

`TestAChildWithOneCopyIsRestoredAtTheFirstStart` shows it.
