# Fixed: readers disagreed on when a group's violation ended

A tester found it, at 29ccf4dc. A sum stayed above its limit while a term changed twice a second. The status's `since` began again at each change, and `explain` said that the violation had ended after 806 ms.

Some readers went by the cited intervals, and others by the next verdict. `model/past/window.go` now has the one definition: a witness lasts until the verdict that ends it, and the condition for as long as further witnesses continue it. `explain` says that it ended only if a `clear` span follows.

The true-time stories moved to `testbed/truetime`, and are fed to reads by time, reports, a backtest's window, the status, alerts and `explain`. That showed more:

| Seen | Cause | Now |
|---|---|---|
| A report's lines had at least 15.6 s of a violation of 10.4 s | A late witness counted in full for each set of members that it outlasted | It ends with its set. |
| A late stretch counted only for its `for`, and a late witness for 256 events | Nothing follows a late verdict to end it | A retrial follows each to its end, or to that of the time in question, and stores that. |
| `explain` gave 11.6 s for a violation of 11.05 s | The cited states outlasted a joining that ended it | It stops with the predicate. |

While a member's last event is on its way, the others are judged under a name that still has it. Violated time around its leaving can so count in the lines of both names.

A pair's violation is still its two intervals, since every such pair is reported.

See `TestAGroupsViolationIsSaidToEndWhenItsConditionTrulyDid`, and `FaultOfStatus`, which failed 137 of 800 seeds.

**Second opinion.** Where a member leaves unheard, the true-time test bounds each line of a report, and not their sum. That is looser, but a report promises only a line for each predicate. It would miss time that is counted under two names.
