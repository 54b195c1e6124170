# Open: a violation that outlasts a member's silence is reported only from the silence's end

A tester found it. It came with [the marks of published witnesses](bug-retrial-guesses.md): 29ccf4dc also published the true start. The time before stays a `gap`.

The rule's own search cites the intervals first, and a mark has no date, so the retrial's earlier verdict is dropped as a repeat. Adding the date would publish one witness twice, which is the bug that the marks mended. `TestAViolationThatOutlastsASilenceIsReportedFromItsStart` shows it.

If the rule's group had changed meanwhile, the old group got no violation at all. That is fixed, since a mark now has its group. `TestALateWitnessIsReportedForAGroupThatHasSinceChanged` shows it.
