# A limit: a member's return that is saved late

About 2% of fresh stories of the oracle's `ends-churn` world, such as seed 6000000, have a count's violation in a `clear` span. All 11 such of 600 had a pattern with no `size`, and a delivery that lets a second pass after each frame.

The docs stated this limit for a member that no `size` expected. The question was whether it holds for one that the monitor has seen before. Someone who had not made that claim read it, and agrees.

## Two executions

The rule is `at_least: 2` over `p*`. `p0` matches from 100 ms on, and reports each second. `p1` does not match, and closes its stream at 200 ms.

1. `p1` never returns. The time after it left is truly clear, and its verdict is due.
2. `p1` starts again at 500 ms, and matches until 700 ms. Its events are saved at 7 s.

Until 7 s the monitor has the same events in both. The first needs `clear`, and the second anything else. A longer wait only moves the line. To doubt each member that ever closed would leave a sum over short-lived workers never clear.

## What still holds

The violation is published under `RULE/via/MEMBER` when its events come. A return that is saved within 5 s of the others' events is judged in order. With a `size`, the time is a `gap`. `TestAViolationOfAMemberWhoseReturnIsSavedLateIsReported` shows all three.

Those stories have 58 witnesses in clear time. For 38 that very witness was published, and for 16 another within 10 ms of it. The other four, at two moments, were not published. The one that was traced is [a bug](late-member-misses-leaver.md).

The oracle excuses a late member only in spans that do not name it. A span can name one for an earlier run, so these stories still fail there, though the seeds that CI plays have none.
