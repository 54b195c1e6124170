# One broken link hid a shard's violations from `watch` and the alerts

**Found by** an independent test of the clients.

**How it showed.** The link between two shards' leaders failed. Followers on either got nothing from the other's shard, though a third node had it all.

**Cause.** A follower read its node's own replica for as long as that was serving, even with no leader to feed it.

**Fix.** A replica that has stopped applying entries is read only until it has no more. The follower then asks the other replicas, and returns when its own is fed again.

**Test.** `TestOneBrokenLinkHidesNoVerdict` in `internal/cluster/node`. **Cost.** During an election that lasts over 0.3 s, followers poll the other replicas.
