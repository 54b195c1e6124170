# On a slow network, copying between shards deposed leaders, or never arrived

An independent test of the core gave each link 20 Mbit/s, and had one shard copy 6 MB from another. It saw up to 36 new leaders, and no verdict in 30 s. A reply of history was
one entry of 4 MiB. Heartbeats waited behind it, the followers held an election, and the next leader fetched it again. With only the links between the shards slow, the reply
never fitted its call's 3 s, and was asked for again at the same size.

The bytes of a message that is slow to come in now stand in for the sender's heartbeats, and the follower tells its leader that it is listening. That covers any large entry, rules
included: `TestALargeEntryOnASlowLinkKeepsTheLeader`. Replies also start small and grow while they are quick, and a large entry waits longer before it is proposed again.

A second connection for heartbeats was considered. Their answers would have made Raft send the large message again and again.
A catch-up now takes a few more rounds to reach full size. A leader that hangs while its node sends other large messages slowly is replaced later.
