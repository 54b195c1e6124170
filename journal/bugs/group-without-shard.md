# A new `all` rule ignored the members of a shard that was down

An independent test of several shards found it. The rule was added while half its members' shard had no quorum, and it reported a violation by the other half.

The rule took its members from what its own shard had, and waited only the usual 5 s for more. Now it also waits until its copies from every
other shard are up to date under the new rules. The importer records that in the log, so all replicas go on at the same entry.
`TestANewAllRuleWaitsForTheMembersOfAShardThatIsAway` shows it.

The cost is that a new `all` rule over a pattern gives no verdict while any shard is away, unless it has as many members as its `size`.
