# No wait resolved while any shard was stale

An independent reading of the alerting found it. A process that only a healthy shard had waited for came back, and its alert went on firing for as long as another shard had no quorum.
The status did not say which shards wait for a process, so any stale one might have.

It now tells the node's own alerts, and a wait stays open only while a shard that had it is stale. `TestAStaleShardHoldsOpenOnlyTheWaitsThatItHad` shows it.
The shards are not saved, so a wait that ends during a failover resolves only once no shard is stale.
