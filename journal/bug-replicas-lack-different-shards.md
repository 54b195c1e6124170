# Each replica is cut off from a different shard (open)

It was found by reading, after [a leader that is cut off](bug-leader-cut-from-home.md) was made to hand over. Only a shard's leader copies. If no replica reaches all the shards that it copies from,
one of those is not copied, and the predicates that need it wait until a link is back. Nothing is lost while that home keeps its history.

A cure needs the leader to fetch through another replica. That was not built.

`TestAShardCopiesFromEveryShardThatOneOfItsReplicasReaches` shows it on nine nodes, as an expected failure.
