# A pair's violation counted twice if a change of members was still waiting at an upgrade

**Found by** the seeded stories of [a change just before an upgrade](upgrade-ends-reordered-group.md), once they had late members: 2 of 84 seeds.

**How it showed.** On the sixth release a pattern's group is changed while a member is late, and the nodes are upgraded before it is back. Each of its standing violations is reported again at the date of the change, and counts twice.

**Cause.** That release began such a rule anew, and kept quiet about the violations that went on. The new judge finds both versions in the checkpoint, and treats them as it does a change of condition.

**Fix.** If the two versions differ only in their members, such a violation is marked as still standing, so it counts as time only. The new judge never makes such versions itself.

**What stays.** The pair has an empty `ended` span at that date. A stretch under `for` begins again there, and counts again, as it could on the sixth release.

**Test.** `TestAViolationCountsOnceIfAChangeOfMembersWaitsAcrossAnUpgrade`.
