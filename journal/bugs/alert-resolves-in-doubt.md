# A count's alert resolved on silence, if its group changed meanwhile

**Found by** a tester, also at 29ccf4dc. Two members violated `at_least: 2`, and one hung. A bystander then joined or left, or epsilon changed, and the alert was `resolved` with nothing clear.

**Cause.** A group's last span cleared its subject, whatever its status. Only a violation of the next group took the episode over, and neither its doubt nor its wait did. The same held when a change of rules replaced a listed group.

**Fix.** Such an episode is saved as undecided, until a later span of its rule is clear, or the rule is dropped. No verdict says that a group has no successor. So the hold also runs once a whole status shows no violation, doubt or wait for the rule.

Pairs and plain `all` rules wait for a hung member, and so do not end. On real nodes, each of the three kinds kept its alert through each of the three changes, and resolved once all members had closed. The status listed it meanwhile.

**Tests.** `TestAViolationOutlastsItsGroupUntilTheRuleIsClearOrGone`. The true-time test of alerts took the empty span that ends a violated group for a clear one, and so demanded this bug. It now demands an alert until a clear span of some length, and none after that.

**Cost.** The alert of a group that is wholly gone resolves up to 10 s later, and not while a shard is unreachable.
