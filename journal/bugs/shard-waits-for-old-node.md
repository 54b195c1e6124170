# Open in part: in an upgrade, two running nodes can wait for the dead old one

A tester showed it at 29ccf4dc. If the last old node died after a change of rules or a split, before a new one had copied its checkpoint, the shard saved nothing until it returned. [The handover](../decisions/handover.md) has the reason.

**Fix.** A change whose [date is in its entry](change-date-moves.md), and for which the shard was held, now needs no checkpoint. That is every change from this release on, and the fourth release's on all shards but shard 0.
Such changes no longer put a handover off either.

`TestTwoUpgradedNodesGoOnFromAChangeOfRulesThatOnlyADeadJudgeHasApplied` replaces a test that demanded the wait, and checks the date instead. `TestASplitThatOnlyADeadJudgeMayHaveMadeWaitsUntilANodeGoesBack` has the wait, its status and the remedy. It showed that after a split both nodes need `trust-disk`.
`TestAShardGoesOnIfTheOnlyReplicaThatCouldTakeOverDies` used a change to make one replica copy a newer checkpoint. It now gives it one before the upgrade.

A change that is sent to an upgraded node is [dated in its entry](change-date-moves.md) even by the fourth release's shard 0. With one shard, and the real 29ccf4dc killed at the answer, the shard waited in 2 runs of 2 before, and went on with the same date in 2 of 2 after.
The node that restarted in those runs needed `trust-disk`, as after any restart beside a dead node.

**Weighed for a split, by reading only.** Two heirs that have no child could pass over the split, and make it again. In one execution the old node died before it forked, and that is right.
In another it had forked, and returns with a child from another entry, which its binary would run beside theirs. The heirs see the same in both.

**What is left.** A split, a change that a shard missed, and on shard 0 a change that was sent to a node of the fourth release, or was held for 2 s. The dead node may have answered with a date, or have given a child shard its state, and only its judge can make those again.
To guess after a time would trade a wait for a wrong answer, and a frozen copy of each judge is what the handover replaced. [Upgrading](../../docs/upgrading.md) has the remedy. `TestAnHeirCanTakeOverAtASplitThatItHasRehearsed` is expected to fail.

**With [the new judge](../decisions/taking-over-from-the-old-judge.md) this grew** to every change of rules, since none holds a shard any more. The next release would have faced that after each.

| Option | Why not, or why |
|---|---|
| Hold the shard for one commit again | A proposer that dies then stops the judging for seconds, which is why holds went. |
| Record the date itself | A change has up to four dates that turn on the judge: the stated one, the shard's own, the end of a pending version that it replaces, and the start of lost time. |
| **The next tick records how far the judge had decided** (chosen) | All four follow from that number, and from the entry. A rehearsal is a tick behind already, so it has the number in time. One that is too quick goes back and rests, as for a held change. |

The record also says that the change was taken, so a rehearsal, which may count more members, does not refuse it for its size. It is in checkpoints until a tick has it. That tick goes at once, and the answer waits for it, so a change costs one more commit.
Such a tick counts as data in a replica's lineage. The fifth release cannot read it and so takes it for data, and an outdated replica must agree with the others.

`TestAChangeOfRulesKeepsTheDateThatATickHasRecorded` has five kinds of change, with a slower and a quicker heir. Before, all ten were unsure, and a forced handover moved dates by up to 1.5 s.
`TestTwoUpgradedNodesGoOnFromAChangeOfRulesThatOnlyADeadJudgeHasApplied` again demands that the shard goes on.

**Exactly what is left now:**

- A split, under any release.
- Under the fourth or fifth release's judge, a change for which the shard was not held: those above, and one that a shard 0 which is already handed over has made.
- Under this release's judge, a change whose tick was never committed: the node died within about one commit, and before that shard had answered. `TestAnHeirCanTakeOverAtAChangeOfRulesThatNoTickHasFollowed` is expected to fail.

The heirs could date the last kind themselves only if nobody had heard the date. But gossip tells it to other shards, and a batch of verdicts that is already on its way may be committed between the change and its tick.
Both would have to wait for the record, and the ledger releases batches ahead of the machine. That was not built, and the shard waits instead of guessing.

## For users

The last old node dies just after a split, or after a change of rules whose date is not in the log. Up to the fifth release, that is one for which the shard was not held. From this one on, it is one that is yet to be answered. The shard saves nothing until an old node is back.
