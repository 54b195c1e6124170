# An `all` rule ignored a member that joined behind a partition

An independent test of partitions found it. While two shards could not reach each other, a new member was saved in one. The other waited its 5 s for
unknown members, and reported an outage that the new member's events disprove.

The first fix of [its relative](group-without-shard.md) waited for the other shards only once, after a change of rules. Now the importer says in the log, twice a
second, that no copy is behind, and the wait for unknown members ends only while that word is under 3 s old.
`TestAnAllRuleWaitsForAMemberThatJoinsBehindAPartition` shows it.

The cost is that an `all` rule over a pattern, with fewer members than its `size` or with none given, stops while any other shard is out of reach.
