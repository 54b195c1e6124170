# An `all` rule lost the violations inside a gap

The project's own record had it. A member that was sealed for silence could return with events from a time that was already published as a `gap`. A pair judged that time again, but an `all` rule did not.
Nor did it judge more than 10 s of a listed process that first reported after `max_silence`.

Such a return now starts a second search of that time, under `RULE/via/PROCESS`, which publishes only its violations. It leaves one that outlasts the gap to the rule's own search,
and one that needs a further return to that return's search. It also runs if the rule has been changed or dropped meanwhile.
`TestAnAllRulesViolationInTheGapOfAMemberThatReturnsIsReported`, `TestAnAllRulesGapIsJudgedAgainAfterTheRuleIsGone`, `TestAViolationThatNeedsTwoReturnsIsReportedOnce` and `TestAnAllRuleJudgesAllOfALateFirstRun` show it.

The random stories now require every witness of a rule over listed names, and found a relative. A sealed member made a gap of time for which its events were known, and a witness with another member's restart was lost there.

Each return costs one more search of its gap, whose violations may wait 5 s for the members to pass the gap's end.

Two bounds were kept. A pair whose relay was sealed stays `uncertain`: `TestAPairWhoseRelayWasSealedIsUncertainAndCited` has two stories with the same saved events, of which only one is a violation.
A pattern's new member that is over 5 s late still counts from where the verdicts have come to. It could only have ruled out the violations of the rest, which are `possible` unless `size` was met.
