# A gap under a replaced rule is not searched again after an upgrade

**Found by** an independent test of the fix for [a member's gap](all-rule-gap.md).

**How it shows.** Under the second release, a listed member of an `all` rule is sealed and the rule is then changed. After the upgrade the member returns with a violation from the older version's time.
A pair rule reports it, and the `all` rule does not. `TestAGapFromBeforeAnUpgradeIsSearchedAgainUnderTheRuleOfItsTime` is an expected failure.

**Cause.** That release's judge dropped such a version when it ended, so its checkpoint has nothing to search by.

**No fix is possible in general.** The plan was to make the version again from the conditions that a shard keeps for `explain`. But that release kept only its newest rules.
Take two clusters whose older conditions were `p.down` and `p.idle`, and whose entries for those rules have expired. Their checkpoints, files and logs are the same, byte for byte, though the gap's events are all kept.
The member returns down and not idle, which is a violation in one and a false alarm in the other. `TestTheSecondReleaseKeepsNothingOfAReplacedCondition` shows the equal data.

**A failed attempt.** If the older version was itself made within `--retain`, its entry is still in the log. A trial of 50 lines looked for it at the handover, and kept its `all` rules for their sealed members, from the entry's date.
The marked test then passed, but the trial raised a false alarm, and was undone.

That release wrote the date that was asked for, which is 0 by default. It applied the rules only from after all that it had decided, and kept that time for the newest version alone.
So with two changes in one gap, the trial judged the first version's time by the second's condition. `TestAGapFromBeforeAnUpgradeIsNotSearchedUnderALaterRule` fails with it.

Only a replay of the judge gives that time, and there is no older checkpoint to start from. The search would also read up to the whole log while the shard is not ready, and one damaged old entry would stop the upgrade.

**Closed as a limit.** The time is already a `gap`, which is true. The test now demands that gap and no false alarm from the second release, and the violation from the third and the present one.
