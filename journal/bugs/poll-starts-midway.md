# The end of a condition that held before `poll` began was `clear` under `for`

A tester noticed it. Two members have led for an hour, `poll` starts, and they stop a second later. Under `for: 1h` that second was `clear`, where it should be `uncertain`.
So was the start of a condition that still held when `poll` was stopped, if a pattern named its members.

**Cause.** To the judge a process lives from its first event to its last, so a stretch can be no longer. A polled member outlives its stream.

**Fix.** `gap` on a first or last event says that the process may have run beyond it. That is a doubt of any length, for a stretch that adjoins it directly or through other doubt. `poll` sets it on both.

| Option | Why not |
|---|---|
| Date the first event back by the longest `for` | That time would be a `gap` for every rule, and alert. After a restart it would overlap the last run, and put its verdicts in doubt. |
| Take any first event with no state for an unknown past | Any sender may begin so. Its first brief condition would be `uncertain`, where the docs promise `clear`. |
| A new field | Events and frames would change, and `gap` had no meaning on a first event. |

**Cost.** A short stretch beside a restart of `poll` is `uncertain`, even if the two runs together show that it was short. So is one beside a gap in which any other sender closes. Under `for`, each gap's span looks up its members' runs.

**Tests.** `TestAConditionThatHeldBeforePollingBeganIsNotClear` runs the programs, and `TestAStretchThatMayGoOnBeyondAStreamIsNotClear` tries each kind of rule.
That one passed for a large group too, as `check` makes a pair from its start. A node makes it only when it may match, which `TestAnUnknownPastOutlastsALongFirstGap` shows.
