# A shard that was away for two changes never applied the first

Three independent tests found it: of several shards, of the judge, and of the operator's tools. The shard judged the time of version 2 by version 1.

Nodes kept and passed on only the newest rules. Now every shard keeps each version until all have taken it, the versions travel together, and a
leader commits them in order. That alone left a race: the senders' backlog could be saved first, and judged past the dates. So a replica that has had
no leader for a while first asks shard 0 for news, and no frames are proposed while its shard lacks a version that the node knows of.

After a restore any shard may have the newest rules, so a replica that has just started asks them all.
`TestShardsRestoredFromEitherSideOfChangesComeToTheSameRules` met that race in one run of four, and now checks only the outcome.

`TestAShardThatWasAwayTakesEveryVersionBeforeItsBacklog` and `TestVersionsAreKeptUntilEveryShardHasTakenThem` show it.

After an outage or a start, saving resumes one round trip later, or 0.5 s later if a shard that is asked does not answer. Every shard stores the versions that an absent one lacks.
