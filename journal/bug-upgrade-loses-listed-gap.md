# A gap under a replaced rule is not searched again after an upgrade (open)

**Found by** an independent test of the fix for [a member's gap](bug-all-rule-gap.md).

**How it shows.** Under the second release, a listed member of an `all` rule is sealed and the rule is then changed. After the upgrade the member returns with a violation from the older version's time.
A pair rule reports it, and the `all` rule does not. `TestAGapFromBeforeAnUpgradeIsSearchedAgainUnderTheRuleOfItsTime` is an expected failure.

**Cause.** That release's judge dropped such a version when it ended, so its checkpoint has nothing to search by.

**No fix is possible in general.** The plan was to make the version again from the conditions that a shard keeps for `explain`. But that release kept only its newest rules.
Take two clusters whose older conditions were `p.down` and `p.idle`, and whose entries for those rules have expired. Their checkpoints, files and logs are the same, byte for byte, though the gap's events are all kept.
The member returns down and not idle, which is a violation in one and a false alarm in the other. `TestTheSecondReleaseKeepsNothingOfAReplacedCondition` shows the equal data.

If the older version was itself made within `--retain`, its entry is still in the log. A search for it was weighed, and not built. Nothing indexes those entries, so the handover would read up to the whole log while the shard is not ready.
One damaged old entry would then stop an upgrade, or make replicas judge differently. The entry also lacks the time from which that release really applied it.
