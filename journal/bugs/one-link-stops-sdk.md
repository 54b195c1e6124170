# One broken link stopped processes that share a Go client

An independent test of the clients cut the link between the leaders of two shards on three nodes. A client on either node went on saving for one shard, so it
never doubted the node, and its processes of the other shard were refused for as long as the link was down.

A node whose replica has been out of touch for 0.5 s now asks the shard's other replicas, and if one is ready it redirects the shard's processes to them.
That uses the redirect that all SDKs know. To count the node as stalled in the client was set aside: the whole connection would wander between the two
nodes that each lack a shard, and go back to its home every few seconds. `TestProcessesOfOneClientAreAllSavedWithALinkBetweenTwoLeadersCut` shows it.

The processes that moved stay on a second connection after the link has healed.
