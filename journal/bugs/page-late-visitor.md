# A late visitor's chart counted 4 of 522 violations

A tester found it in Chromium, at 29ccf4dc. The node had run for 20 minutes with no page open. The chart was marked as partial.

**Cause.** The node read from the oldest verdict for one turn, and then skipped to the present.

**Fix.** If the whole history is too long, it reads the last two minutes by time, and goes on from that cursor. Reading by time alone would lose the chart of a small replayed trace.

Shown by `TestALateVisitorGetsTheWholeChart`.
