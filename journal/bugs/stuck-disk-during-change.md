# A node with a stuck disk stayed on its old roster

An independent test of the operator's tools stopped one node's disk, and then added nodes, which split the shard. That node's follower went on getting the parent's verdicts, and silently none of the child's.
Soon the node refused every request.

It synced a new roster before it went by it, and did so holding the lock that all news takes. It now waits a second for that write. After that it goes by the roster, and passes requests on,
but starts and deletes no replica until the write has ended. A roster that could not be written was already used regardless.

`TestANodeWhoseDiskIsStuckFollowsASplit` shows it.
