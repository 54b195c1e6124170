# Fixed: a pair's late violation outlived its rule

A tester found it, and 29ccf4dc has it too. A sealed member returned with a violation from 3 s to 14 s, and the rule had been loosened or dropped at 7 s. The report had at least 7 s violated after the change, and a read of that time had the violation.

**Cause.** No verdict follows a late violation, so readers take it to last as long as its intervals. [An `all` rule's](bug-overtaken-version-ends-violation.md) had been given an end, and a pair's had not.

**Fix.** A late pair's violation ends no later than the time that was judged again. What follows is the next version's to report. One that waited for a relay needs no end, since a message can refute only a short overlap.

**Test.** `TestALateViolationLastsOnlyWhileItsRuleDoes` tries five kinds of rule and five changes. Two of those keep the violation, which must then be covered to its end.

**Cost.** A few bytes for such a verdict.
