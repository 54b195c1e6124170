# Fixed: a count is `clear` across a handover that a message proves

**Found by** a tester, at a9b6a489. The old judge said `skew` there.

**How it shows.** Under `at_least: 2`, a holds throughout. c, whose clock is 4 ms ahead, takes over and tells b, which then lets go. By the labels b ends at 550 ms and c begins at 554, and that time is `clear`, though the stamps show that the count never lapsed. Both violations are reported. A sum does the same, and in `check` so did a pair rule that either member satisfies.

**Cause.** A crossing is noted only where the labels make the total and a message refutes it. Here the labels fall short, so there is no candidate between the two witnesses.
The few [tight stories](../decisions/counts-on-the-new-judge.md#fresh-seeds) with a short `clear` within a violation may be the same. They were not traced.

**Test.** `TestACountIsNotClearAcrossAHandoverThatAMessageProves`.

**Fix.** [A hole between two violations is `clear` only if the condition lapsed.](../decisions/holes-between-violations.md) The tight stories were the same kind.
