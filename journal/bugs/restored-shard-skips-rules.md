# A restored shard judged a time by the rules before it

An independent test of the operator's tools changed rules of 600 towers twice between two shards' archives, restored both, and resent the events. The older shard judged version 2's time by version 1, with false `proven` and false `clear` verdicts.

A version of 8 KiB or more lost its source once every shard had taken it. A restore makes a shard need it again, and `Rules.Next` passed over it in silence.

- The newest large versions are now kept whole, up to 1 MiB in all, and the shard takes them.
- If one is lost all the same, the next version's entry says from when. The shard ends every rule at that date, and publishes the time as a `gap` under `RULE/via/*`. If the date is lost too, as in an earlier release's archives, the gap starts where the shard had stopped deciding.

The gap names the predicates of the versions on either side. A rule that only the lost version had is known from that version's outline, and gets a gap too (`TestARuleThatOnlyALostVersionHadGetsAGap`).
An outline has few names, so that gap is on the edges of the versions around it, or on the first two members of its list.

**What stays open.** Violations in the gap are not reported. `TestAHugeVersionsTimeIsJudgedAfterARestore` is the expected failure.

- To keep every version whole was tried, and passes that test. But after 64 changes of 2 MiB, each replica's stored rules took 128 MiB in place of 2, and a change stopped the shard for 233 ms in place of 49.
  Nodes send one another all of it at each change, within a limit of 3 s, so in the end no change would spread. Any bound only moves the case, since no node knows how old an archive may be.
- An earlier release kept nothing of a past version, and this one nothing of those before its last 256. Two runs that differ only in such a version's rule on the older shard's processes leave the same archives. So that rule cannot be judged, or named.

`TestARestoredShardJudgesNoTimeByOtherRules` and `TestAShardThatLacksTheFirstRulesDoesNotJudgeTheirTime` show it.

**The cost** is up to 1 MiB more in each replica's stored rules, and in what nodes send one another at a change.

**Closed as a limit.** The rest is now [lost time](../decisions/lost-time.md), which alerts and which no filter hides. The marked test demanded verdicts that no archive can give, or only by stopping the shard, and now demands that gap.
