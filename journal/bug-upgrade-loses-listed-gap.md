# A gap under a replaced rule is not searched again after an upgrade (open)

**Found by** an independent test of the fix for [a member's gap](bug-all-rule-gap.md).

**How it shows.** Under the second release, a listed member of an `all` rule is sealed and the rule is then changed. After the upgrade the member returns with a violation from the older version's time.
A pair rule reports it, and the `all` rule does not. `TestAGapFromBeforeAnUpgradeIsSearchedAgainUnderTheRuleOfItsTime` is an expected failure.

**Cause.** That release's judge dropped such a version when it ended, so its checkpoint has nothing to search by.

No fix has been tried. The handover would have to make the version again from the conditions that the shard keeps for `explain`.
