# Old incidents fired again after a failover

An independent test of the clients found it. When one busy shard's verdicts had expired past the saved cursor, the other shards' resolved incidents all fired again.

An expired cursor started every shard again at its oldest verdict.

Each shard now goes on from its own place, or from its oldest verdict if that is later.

`TestAlertsGoOnInEachShardWhenOnesVerdictsHaveExpired` shows it. A cursor that is ahead of a restored shard still starts all shards again, which repeats alerts and loses none.
