# A new `all` rule reported outages while departed pods were being copied

An independent test of the operator's tools found it, on a healthy cluster through which 90,000 pods had passed. The new rule's shard copied them all,
in order of name. After 5 s it stopped waiting for members, and reported violations by its own pods alone.

The wait now lasts until [no copy is behind](member-behind-partition.md), and pods that left before the rule are [not copied](new-rule-floods-budget.md).
`TestANewAllRuleWaitsForTheMembersOfAShardThatIsAway` and `TestANewRuleCopiesNothingOfAProcessThatLeftLongBefore` show the two parts. The costs are theirs.
