# An `all` rule lost the violations inside a gap

**Found by** the project's own record.

**How it showed.** A member that was sealed for silence returns with events from a time that is already published as a `gap`. A pair judged that time again, but an `all` rule did not.
Nor did it judge more than 10 s of a listed process that first reports after `max_silence`. `TestAnAllRulesViolationInTheGapOfAMemberThatReturnsIsReported` shows it.

**A failed attempt** (c32f6fc). Each such return started a second search of that time, under `RULE/via/PROCESS`. An independent test of the fixes broke it twice:

- A member whose backlog ended in `last` was seated twice, which filled `size` and gave a false `proven`.
- When 599 of 600 members returned together, each started a search of the whole group, outside any budget. An unrelated rule's violation came 35 s late.

Both are worse than a violation that stays `uncertain`, so the attempt was undone.

**The fix** (`retrial.go`). A return only notes its run and the time that the rule has passed. After 5 s, one search for each version of the rule goes over all that was noted, with the members as they are by then, so nobody is seated twice.
A further return or member stops that search, and it starts again 5 s later with what is left. It reads history out of the rule's account, and publishes only the witnesses that need a noted run, and that the rule's own search has not published at the gap's end.
`TestMembersThatReturnTogetherShareOneSearch` and `TestAMemberWhoseBacklogEndsInLastCountsOnce` show the two faults gone. With 1,500 members returning, the unrelated violation now takes 0.3 s.

**Cost.** Such violations come 5 s after the return, and history may expire meanwhile. Each search reads the whole group's events from the gap up to the present.

Two relatives were fixed on the way. A sealed member no longer makes a gap of time for which its events are known.
A search over a pattern no longer waits for ever to begin when a member's history has expired past the next change of members.

Two bounds are limits. A pair whose relay was sealed stays `uncertain`: `TestAPairWhoseRelayWasSealedIsUncertainAndCited` has two stories with the same saved events, of which only one is a violation.
A pattern's new member that is over 5 s late counts from where the verdicts have come to. It could only have ruled out the violations of the rest, which are `possible` unless `size` was met.
