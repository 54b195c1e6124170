# Fixed: a violation that outlasted a member's silence counted only from the silence's end

A tester found it. It came with [the marks of published witnesses](retrial-guesses.md): 29ccf4dc also published the true start, and so cited the witness twice. Reads by time, reports and the status knew nothing of the time before the member's return.

The rule's own search cites the intervals first. It must date them after the `gap` that it has published, and the retrial's earlier verdict is then dropped as a repeat.

| Option | Result |
|---|---|
| Publish both | One witness comes twice, which another tester had reported as a bug. |
| Publish only the late one | The rule's own timeline has a hole, and the standing alert resolves. |
| Publish only the rule's own, and store its true start with it | Chosen |

That start is `Verdict.Since`. Reads by time, reports and the status go by it. A follower still sees `from` at the gap's end, since verdicts come in order, and the true start in the cited intervals.

If the rule's group had changed meanwhile, the old group got no violation at all, until [marks had times](marks-had-no-time.md).

`TestAViolationThatOutlastsASilenceIsReportedFromItsStart`, `TestALateWitnessIsReportedForAGroupThatHasSinceChanged` and `TestReadsAndReportsOfAGroupAgreeWithTrueTime` show them.
