# A panic while applying an entry stopped every node, at every start

A review noted it, and found no input that causes one. Each replica of the shard would have ended its whole process at that entry, with the node's other shards.

The replica now takes a panic of its machine for a failure of that machine alone, and the worker pool hands a worker's panic to its caller. The replica logs the
stack, says in `/readyz` at which entry it failed, and tries again every 5 s. If a peer has got past the entry, it copies that one's checkpoint.
`TestAMemberWhoseMachinePanicsCopiesALaterCheckpoint` and `TestAnEntryThatPanicsEverywhereLosesNothing` show it.

An entry at which every replica panics still stops that one shard, until a mended program runs. To pass over it would lose events that were acknowledged.
