# Fixed: a late joiner's violation was reported twice

A tester suspected it. A count's new member held from its first event, which was saved over 5 s late. The rule's own search reported the witness from where it took the member in, and the retrial again from its start.

**Cause.** Their times touched, and only an overlap made a repeat. For as many members, touching now does too, and the earlier time becomes [an extension](violation-cut-at-silence.md). It costs a byte or two for each mark. `TestALateJoinersViolationIsReportedOnce` shows it.

Two other leads of that tester did not repeat. A count was never `clear` while one member was silent and another skewed, in 36 combinations of rule, kind of clock and order. In 35 ways to join or leave 0.3 s from a change of rules, that time lacked a verdict only where a listed member had yet to begin. [An empty group](empty-group-at-a-change.md) would also have explained it.
