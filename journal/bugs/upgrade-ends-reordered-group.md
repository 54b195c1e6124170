# An upgrade just after a change of a rule's list ended or repeated its violations

**Found by** an independent test of this release's upgrade. On the sixth release, a rule's `processes` were put in another order, or names were added before them. The nodes were upgraded within about 10 s, before that release's next checkpoint.

**How it showed.** A standing violation was ended, so its alert resolved and reports lacked its time. Or every violation since the change came twice, under both orders of the names.

**Cause.** The sixth release began a new predicate, in the new order. The new judge amends the old one, and keeps its order. The fence went by the names in their order, so it ended the one and took the other's verdicts for news.

**Fix.** The fence's key is a sum over the names, as those of the totals and the alerts already ignore their order. A fence that the sixth release saved keeps its old keys, since it has only their hashes.

| Considered | Why not |
|---|---|
| Publish under the saved order | The fence is taken down after a while, and the order would change then. |
| Ask for a checkpoint from after the change | After `kill -9` of all nodes there is none. |
| Have a rehearsal begin rules anew, as the sixth release did | That release then guessed which predicates went on, so it would take a copy of its judge. |

**Tests.** `TestAViolationStandsThroughAReorderingOfItsGroupJustBeforeAnUpgrade`, and `TestAChangeOfMembersJustBeforeAnUpgradeLosesAndRepeatsNothing`, which draws changes of members for eight kinds of rule.
36 of its 64 stories failed before. With the new key 3 still did, and 500 more stories showed these faults:

| Fault | Cause |
|---|---|
| A pair of two groups got an old `ended` span after newer verdicts, which ended its violation | A member whose roles change is in a sweep once for each, and the fence found only the last. |
| A quiet pair got such an end too | Only pairs with verdicts of their own were checked against what had gone on. |
| A count's standing violation counted twice | Its witness follows the order of names, so the new judge cited another, with the same date. That is now marked as still standing. So is any violation that the fence gives again. |
| A proof counted as a second violation | The totals knew a proof only while its stretch stood, and the fence may give one later. |
| Part of a stretch stayed a `gap` | The sixth release cut it at the change. [That was the known fault](handover-shortens-stretch.md), by a far likelier path. |
