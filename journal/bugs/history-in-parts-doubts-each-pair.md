# Fixed: a history that was saved in parts gave a verdict for each pair

**Found by** a test that sent 300 members to a slow node at once, and got 19,707 verdicts where `check` gave 1,290. Each member closes with a last frame that looks like a freeze.

**No answer was wrong.** However it is cut, the same pairs are in doubt. But a group of over 64 should say that once for each member, and the work and the verdicts grew with the square of the group.

| Cause | Fix |
|---|---|
| A group was large by the members that were present or moving. Those of earlier parts had already left, so it never was. | Leavers count for the time in which they were members. |
| Once all had left it was small, and their clocks were still in doubt for the time that is searched past an end. | A member has no exact trouble while it is away. |

| Verdicts of `skew`, for 300 members | At once | In parts of 60, or of 10 |
|---|---|---|
| Before | 1,246 | 44,850 |
| With the second fix alone | 300 | 44,850 |

With both, parts give at most 64 for each member. The first 64 keep their own verdicts against everyone, since the group was small when their time was judged.

**A wrong turn.** My first count had 45,150 verdicts even at once. The test's rig spells out the spans of quiet pairs, which a shard stores as one.

**Test.** `TestAHistoryThatIsSavedInPartsDoubtsTheSamePairsWithNoVerdictForEach`.
