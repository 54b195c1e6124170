# A node that died in a rolling upgrade could not be replaced

A tester found it, going from 29ccf4dc. Two nodes were upgraded, and one of them died for good. `cluster replace` then never ended. To upgrade the third, as `status` asked, stopped the shard, since a node that restarts waits to hear from the dead one.

**Causes.** A dead voter is removed before its successor is promoted, and only if a quorum of the rest is fit. After the handover the old node only stores the log, and so was not.
If the second node died before its upgrade, the newcomer brought about the same state: it counted itself towards the handover while it was only a learner.

**Fix.** Beside a silent leaver, a voter counts if it has all that is committed and knows of no loss. The group already depends on it. A learner no longer counts itself, and needs the word of every voter about a split.
`TestANodeThatDiesInAnUpgradeIsReplaced` has both orders, and `TestWhoProposesAHandoverAndWhoSavesAlone` the learner. The tester's script passes, and its race did 3 times of 3.

**Cost.** None is known. As at any time, replace a dead node before you restart another.
