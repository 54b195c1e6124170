# A whole shard was refused because another waited

An independent test of the shards cut the power of four nodes, and brought three back. One shard had all its replicas, but every node refused its events, with another shard's reason.
The shard's log ran meanwhile, so it sealed the senders for silence.

One test of health served for everything. A replica that had not caught up since the start made the node refuse all, while one that was ready hid any other's later failure from `/readyz`.

There are now three. SDK clients are taken while any replica is ready and none is replaying, which is also the condition under which silence is counted. HTTP requests are taken while any shard is within reach, here or elsewhere.
`/readyz` fails, and names the shard, while any replica has yet to catch up or is left out of a working quorum.

`TestAShardThatWaitsRefusesOnlyItsOwnProcesses`, `TestANodeWhoseShardHasNoQuorumPassesOnAnothersEvents` and `TestANodeIsNotReadyWhileOneOfItsReplicasIsLeftOut` show it.

A node with one replica cut off is now not ready, where it used to be.
