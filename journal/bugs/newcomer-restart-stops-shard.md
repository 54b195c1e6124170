# A newcomer's restart during a replacement stopped the shard

**Found by** a tester, at 29ccf4dc. A dead node was being replaced, and the new one restarted just after it became a voter. Events got 503 for good, while the newcomer said that it was ready.

**Cause.** The learner was promoted before the dead voter was removed. The quorum was then three of four, and a voter that restarts waits to hear from all the others.
Readiness left out any replica that the roster still listed as coming.

**Fix.** Once the learner has caught up, a leaver that is silent goes first. The two that remain were both needed anyway. A live one still goes last, so that a drain keeps its spare.
A replica counts towards readiness as soon as it votes. `TestANewcomerMayRestartOnceItVotesInADeadMembersPlace` shows it. It costs nothing.

## Why a restart beside a dead voter still waits

These runs leave B and C the same disks and the same messages:

1. All commit up to 10. A dies, and B restarts.
2. All commit up to 10, and a snapshot of B is taken. C is cut off, and A and B commit up to 30. A dies, and B restarts on the snapshot.

To go on is right in the first, and loses 20 acknowledged entries in the second. If C's link is quiet in both, nothing tells them apart, so only an operator can.

**Second opinion.** Agreed. C cannot tell A's death from a cut, and an election, a commit and a rollback all fit into the time that B is away.
