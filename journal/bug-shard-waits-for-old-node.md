# Open in part: in an upgrade, two running nodes can wait for the dead old one

A tester showed it at 29ccf4dc. If the last old node died after a change of rules or a split, before a new one had copied its checkpoint, the shard saved nothing until it returned. [The handover](handover.md) has the reason.

**Fix.** A change whose [date is in its entry](bug-change-date-moves.md), and for which the shard was held, now needs no checkpoint. That is every change from this release on, and the fourth release's on all shards but shard 0.
Such changes no longer put a handover off either.

`TestTwoUpgradedNodesGoOnFromAChangeOfRulesThatOnlyADeadJudgeHasApplied` replaces a test that demanded the wait, and checks the date instead. `TestASplitThatOnlyADeadJudgeMayHaveMadeWaitsUntilANodeGoesBack` has the wait, its status and the remedy. It showed that after a split both nodes need `trust-disk`.
`TestAShardGoesOnIfTheOnlyReplicaThatCouldTakeOverDies` used a change to make one replica copy a newer checkpoint. It now gives it one before the upgrade.

A change that is sent to an upgraded node is [dated in its entry](bug-change-date-moves.md) even by the fourth release's shard 0. With one shard, and the real 29ccf4dc killed at the answer, the shard waited in 2 runs of 2 before, and went on with the same date in 2 of 2 after.
The node that restarted in those runs needed `trust-disk`, as after any restart beside a dead node.

**Weighed for a split, by reading only.** Two heirs that have no child could pass over the split, and make it again. In one execution the old node died before it forked, and that is right.
In another it had forked, and returns with a child from another entry, which its binary would run beside theirs. The heirs see the same in both.

**What is left.** A split, a change that a shard missed, and on shard 0 a change that was sent to a node of the fourth release, or was held for 2 s. The dead node may have answered with a date, or have given a child shard its state, and only its judge can make those again.
To guess after a time would trade a wait for a wrong answer, and a frozen copy of each judge is what the handover replaced. [Upgrading](../docs/upgrading.md) has the remedy. `TestAnHeirCanTakeOverAtASplitThatItHasRehearsed` is expected to fail.

**With [the new judge](taking-over-from-the-old-judge.md) this has grown.** No shard is held for a change of rules that is sent to an upgraded node, so the shard waits after those too, and the guide asks for no changes during an upgrade.
`TestAChangeOfRulesThatOnlyADeadJudgeHasAppliedKeepsItsDateOnceThatIsBack` has that wait. The two runs above still leave the heirs the same evidence, so no design of the new judge ends it.
