# Open: the end of a condition that held before `poll` began is `clear` under `for`

A tester noticed it. Two members have led for an hour, `poll` starts, and they stop a second later. Under `for: 1h` that second is `clear`, where it should be `uncertain`.

**Cause.** To the judge a process begins at its first event, so a stretch can be no older. A polled member is older than its stream. `poll` begins with no state, but that doubt lasts only for its first request.

| Option, none built | Why not |
|---|---|
| Date the first event back by the longest `for` | That time would be a `gap` for every rule, and alert. After a restart it would overlap the last run, and put its verdicts in doubt. |
| Take any first event with no state for an unknown past | Any sender may begin so. Its first brief condition would be `uncertain`, where the docs promise `clear`. |
| A mark on the first event, which counts as doubt of any length for a stretch that adjoins it | This seems right. It needs a new field in events and frames, and a change to the stretches of pairs and of groups. |

`TestAConditionThatHeldBeforePollingBeganIsNotClear` is expected to fail. A condition that goes on for `for` after the start is reported.
