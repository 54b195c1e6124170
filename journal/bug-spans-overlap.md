# A pair's next span can begin inside the gap that ended it

Open. The members' stories with [holds](bug-held-without-shard-0.md) show it in 22 of 30,000. The spans share 1 ns in 17, and from 1 to 81 ms in 5. It needs no hold, and ddd3f41 has both sizes (seeds 3281 and 28728).
Verdicts keep their order by `from`. In the stories that were read, the `clear` time is truly clear, but a reader is told two things about it.

| Test | Seed | What is published |
|---|---|---|
| `TestARestartAtTheEndOfAGapIsJudgedOnce` | 3281 | One member is given up on, and the other closes at 46 ms. The `gap` ends 1 ns later. Both return, the second at the very reading at which it closed, and the next span is `clear` from 46 ms. |
| `TestAReturnWithinAGapThatEndedItsPairIsJudgedOnce` | 24276 | A member that was given up on returns with old runs, and closes again. The pair ends with a `gap` up to 2,870 ms. The member's next run begins at 2,789 ms, and is `clear` from then. |
| `TestAnAllRuleWhoseMembersReturnIsJudgedOnce` | 10311 | Two members of an `all` rule begin runs at one reading. One witness of that moment is `uncertain` for a `relay`, for 1 ns. Another is then `violated` at that moment. |

The first two are the product's fault. `admission.passed` keeps a new version of a pair out of a gap, but knows only those that `noteGaps` recorded, for a member that was given up on when the pair ended. In both, the member that comes next had closed instead.

The third may be the audit's, since the two verdicts cite different intervals, and it already excuses a violation in a gap's last nanosecond. Why a story without messages waits for a relay was not traced, so the audit was left as it is.
