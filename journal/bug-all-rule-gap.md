# An `all` rule loses the violations inside a gap (open)

**Found by** the project's own record.

**How it shows.** A member that was sealed for silence returns with events from a time that is already published as a `gap`. A pair judges that time again, but an `all` rule does not.
Nor does it judge more than 10 s of a listed process that first reports after `max_silence`. `TestAnAllRulesViolationInTheGapOfAMemberThatReturnsIsReported` is expected to fail.

**A failed attempt** (c32f6fc). Each such return started a second search of that time, under `RULE/via/PROCESS`. An independent test of the fixes broke it twice:

- A member whose backlog ended in `last` was seated twice, which filled `size` and gave a false `proven`.
- When 599 of 600 members returned together, each started a search of the whole group, outside any budget. An unrelated rule's violation came 35 s late.

Both are worse than a violation that stays `uncertain`, so the attempt was undone. The next needs one shared search for a rule's gap, paid for from the rule's account.

One relative's fix was kept: a sealed member no longer makes a gap of time for which its events are known.

Two bounds are limits. A pair whose relay was sealed stays `uncertain`: `TestAPairWhoseRelayWasSealedIsUncertainAndCited` has two stories with the same saved events, of which only one is a violation.
A pattern's new member that is over 5 s late counts from where the verdicts have come to. It could only have ruled out the violations of the rest, which are `possible` unless `size` was met.
