# An `all` rule that the newest rules lacked fell to shard 0

**Found by** an independent test of the operator's tools.

**How it showed.** On a cluster founded with several shards, a rule was due to be removed, or had been while a member was cut off. Then:

- `cluster add` dropped it with no verdict, so violations from while it was in force were never reported.
- An upgrade had shard 0 judge it again, so violations came twice.
- A change of epsilon moved it to shard 0, so its verdicts were read out of order.

**Cause.** `Layout.Owner` looked the rule up in a table that is made from the newest rules, and a missing name gave 0.

**Fix.** An `all` rule's shard follows from its name and the plan alone, so that is now what is asked.

**Test.** `TestAnAllRuleKeepsItsShardWhenTheNewestRulesLackIt`.

**Plain use met it too,** as a test of rules and alerts found. A shard asks who owns a rule only when its events reach that version, which may be after the rule is gone.
So no shard judged a rule that came and went while its shard's senders were cut off, and an idle shard 0 judged a removed one again.
`TestAnIdleShard0DoesNotJudgeARemovedAllRuleAgain` fails without the fix. `TestAnAllRuleThatCameAndWentIsJudgedInTheBacklogOfItsShard` plays the other story, but passes without it too.
