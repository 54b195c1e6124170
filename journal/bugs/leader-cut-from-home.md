# A leader that could not reach another shard stopped all verdicts across the two

An independent test of partitions found it. One node's links to a shard's three nodes were cut. It led another shard, both kept their quorum, and
every node said that it was ready.

Only the leader copies, and the lead stayed with the first holder that kept pace. A leader with a doubtful link now counts the shards that give it
no answer, and hands over to a replica that reaches more. If a shard is simply down, all count the same, and nothing moves.
`TestALeaderThatIsCutOffFromAnotherShardHandsOver` shows it.

While any link is in doubt, it costs a few small calls a second. If each replica lacks a different shard, one of those is still not copied.
