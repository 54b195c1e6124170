# Open in part: in an upgrade, two running nodes can wait for the dead old one

A tester showed it at 29ccf4dc. If the last old node died after a change of rules or a split, before a new one had copied its checkpoint, the shard saved nothing until it returned. [The handover](handover.md) has the reason.

**Fix.** A change whose [date is in its entry](bug-change-date-moves.md), and for which the shard was held, now needs no checkpoint. That is every change from this release on, and the fourth release's on all shards but shard 0.
Such changes no longer put a handover off either.

`TestTwoUpgradedNodesGoOnFromAChangeOfRulesThatOnlyADeadJudgeHasApplied` replaces a test that demanded the wait, and checks the date instead. `TestASplitThatOnlyADeadJudgeMayHaveMadeWaitsUntilANodeGoesBack` has the wait, its status and the remedy. It showed that after a split both nodes need `trust-disk`.
`TestAShardGoesOnIfTheOnlyReplicaThatCouldTakeOverDies` used a change to make one replica copy a newer checkpoint. It now gives it one before the upgrade.

**What is left.** A split, a change that a shard missed, and the fourth release's changes on shard 0. The dead node may have answered with a date, or have given a child shard its state, and only its judge can make those again.
To guess after a time would trade a wait for a wrong answer, and a frozen copy of each judge is what the handover replaced. [Upgrading](../docs/upgrading.md) has the remedy. `TestAnHeirCanTakeOverAtASplitThatItHasRehearsed` is expected to fail.
