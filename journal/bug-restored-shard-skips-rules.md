# A restored shard judged a time by the rules before it

An independent test of the operator's tools changed rules of 600 towers twice between two shards' archives, restored both, and resent the events. The older shard judged version 2's time by version 1, with false `proven` and false `clear` verdicts.

A version of 8 KiB or more lost its source once every shard had taken it. A restore makes a shard need it again, and `Rules.Next` passed over it in silence.

- The newest large versions are now kept whole, up to 1 MiB in all, and the shard takes them.
- If one is lost all the same, the next version's entry says from when. The shard ends every rule at that date, and publishes the time as a `gap` under `RULE/via/*`. If the date is lost too, as in an earlier release's archives, the gap starts where the shard had stopped deciding.

The gap names the predicates of the versions on either side. One that only the lost version had is not known, and gets no verdict. That stays open, and `TestARuleThatOnlyALostVersionHadGetsAGap` is its expected failure.

`TestARestoredShardJudgesNoTimeByOtherRules` and `TestAShardThatLacksTheFirstRulesDoesNotJudgeTheirTime` show it.

**The cost** is up to 1 MiB more in each replica's stored rules, and in what nodes send one another at a change.
