# A change was dated 1970 while the only busy shard was down

An independent test of the fixes to changes of rules found it. A plain `rules apply` took its date from the shards that answered, which had decided nothing. `explain` then showed the new condition for the absent shard's older verdicts.

A change is now never dated before what was decided at the last one. That alone left `explain` wrong, since the absent shard has decided more, and applies the change only from there.
Dating such a change by the wall clock was rejected, because it would keep new rules from a replay of old events. Instead each shard stores from when it applied each version, and `explain` asks the verdict's shard.

`TestAChangeIsNotDatedBeforeWhatWasDecidedAtTheLast` and `TestAVerdictIsExplainedByItsRulesThoughItsShardMissedTheNextChange` show it. The fix costs `explain` one more call.
