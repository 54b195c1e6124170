# Fixed: a listed group had no end after some changes of its rule

A tester changed a violated `all` rule from a list to a pattern that had one more member. The list's violation stayed its last verdict. So its alert never resolved, reads by time missed it, and a report had 5.2 s of a true 11. 29ccf4dc has it too.

**Cause.** A version left out its `ended` span whenever it had a successor, which was taken to publish under the same name. A pattern's search need not.

**Fix.** `goesOnIn` says when that is sure, and otherwise the version ends. A seeded test of changing rules then found three more cases:

| Case | What went wrong |
|---|---|
| A count with a member that never came became a rule that needs every member | The successor waits for ever, and publishes nothing. |
| A count over other members overtook a list that waited for a silent one | The list's gap was not marked as its end, and the real end was dropped as overtaken. |
| A `pairs` rule became an `all` rule over a pattern, and the pair lagged | The pair's end came after the new violation of the same two, and ended that at its start. |

The first try only compared the members. It left 16 of 3,000 stories wrong.

**Tests.** `TestEveryGroupEndsHoweverItsRuleChanges`, which passed 6,000 seeds and plays 200, `TestAListedGroupEndsIfTheNextVersionDoesNotCarryOn` and `TestAListedGroupEndsIfAnotherGroupOvertakesIt`.

**Cost.** One more verdict where a list becomes a pattern with the same members, as already where a pattern becomes a list.
