# Fixed: a pair's late violation outlived its rule

A tester found it, and 29ccf4dc has it too. A sealed member returned with a violation from 3 s to 14 s, and the rule had been loosened or dropped at 7 s. The report had at least 7 s violated after the change, and a read of that time had the violation.

**Cause.** No verdict follows a late violation, so readers take it to last as long as its intervals. [An `all` rule's](overtaken-version-ends-violation.md) had been given an end, and a pair's had not.

**Fix.** A late pair's violation ends no later than the time that was judged again. What follows is the next version's to report. One that waited for a relay needs no end, since a message can refute only a short overlap.

**Test.** `TestALateViolationLastsOnlyWhileItsRuleDoes` tries five kinds of rule and five changes. Two of those keep the violation, which must then be covered to its end.

**Cost.** A few bytes for such a verdict.

## What that uncovered

A tester then found 9 s of a true 17 in a report, where an edit kept the violation and it outlasted the member's return. The old version's verdict had covered the rest by mistake.
Such a violation is the pair's own, dated at the gap's end, so its time in the gap was only `uncertain`, with or without an edit. It now gets [an extension](violation-cut-at-silence.md), as a group's does.

`TestAPairsViolationThatOutlastsAGapIsKnownFromItsStart` shows it. The judge's test rig keeps these extensions apart, since followers never get them and six tests took them for repeats.
