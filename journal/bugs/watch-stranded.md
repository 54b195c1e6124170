# `watch` stayed on a node that was cut off from one shard

An independent test of the readers found it. On six nodes, one lost its links to its shard's other two replicas. `watch` had 126 of 252 violations after 24 s, and gave no warning.

**Cause.** A node sent followers away only if it could reach no shard at all. A shard that is down everywhere must not have them passed from node to node, and the node could not tell the two apart.

**Fix.** A node that has lost a link, and cannot reach some shard, asks its peers whether they can. If one can, it sends away the followers that are able to move.

`TestAFollowerLeavesANodeThatAloneCannotReachAShard` shows it, for a node that holds the shard and one that does not.

**Cost.** While a shard is out of reach, a node with such followers asks one peer up to ten times a second.
