# Open: a violation that outlasts a member's silence is reported only from the silence's end

A tester found it. It came with [the marks of published witnesses](bug-retrial-guesses.md): 29ccf4dc also published the true start. The time before stays a `gap`. If the rule's group changed meanwhile, the old group gets no violation at all.

The rule's own search cites the intervals first, and a mark has neither date nor group, so the retrial's earlier verdict is dropped as a repeat. Adding the group would mend the second case. Adding the date would mend both, but publish one witness twice. Neither has been tried. `TestAViolationThatOutlastsASilenceIsReportedFromItsStart` shows the first.
