# Each replica was cut off from a different shard

It was found by reading, after [a leader that is cut off](leader-cut-from-home.md) was made to hand over. Only a shard's leader copies. If no replica reached all the shards that it copies from,
one of those was not copied, and the predicates that needed it waited until a link was back.

A leader that gets no answer from a shard, and has a link to it in doubt, now asks through its shard's other replicas. That covers copies, searches, questions about silence and traces.
`TestAShardCopiesFromEveryShardThatOneOfItsReplicasReaches` shows it on nine nodes.

The cost: such copies take one more hop, and a shard that is down is asked for three times as often.
