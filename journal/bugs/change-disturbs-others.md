# A change of members disturbed predicates that it did not touch

**Found by** independent tests of the rules and of the core under faults.

| How it showed | Cause |
|---|---|
| A new edge with a greater value than any before put another pair's stretch in `clear` time. | The rule began anew, since its classes changed. Its predicates all ended, and short stretches were `clear`. |
| A violated count's pattern was widened. Its violation never ended, its alert fired for good, and a minute later it left the reports. If the change was undone, 2 s were reported as 17 s. | The old version ended a predicate only if the next could not have it. The next had more members, and so another name. |
| A bystander was added beside a pattern, or to a group. A pair's stretch became two `gap`s, or its violation came twice. | Only a stretch that was long already was handed on, and the groups counted as part of the condition. |
| `[db-2, db-1]` became `[db-*]`. The violation left the reports and the reads by time. | The pair went on under the other order of names, and the index took that for another predicate. |

**Fix.** [A rule is amended in place](../decisions/amending-a-rule.md), and one whose condition changes ends every predicate. The index compares sorted names.

**Tests.** `TestAChangeOfTheRulesDisturbsOnlyWhatItTouches`, `TestTheOrderOfNamesMakesNoOtherPredicate`.

The first also showed that a restored replica could leave out a member's `gap` on several shards. A group remembered the places of members that it had released, and a checkpoint did not. It now forgets them too.
