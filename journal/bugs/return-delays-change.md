# A process that returned during a hold could make the change apply late

Fixed. Seeds 3549 and 3738 of the members' stories showed it. ddd3f41 fails both alike.

A [hold](held-without-shard-0.md) promises that the shard's floor stays where it is. But saving goes on. If a process that was given up on returns, `welcome` starts its `RULE/via/P` predicates, and `floorOf` counted the end of each that hands over to the pair's present version.
That end can lie beyond the floor that the shard gave. The change then applied from there, and the time in between was judged by the old rules.

| Seed | Stated date | Applied from |
|---|---|---|
| 3549 | 42.000001 ms | 1 ns later |
| 3738 | 136.7 ms | 1,200 ms, up to which the pair's history had expired |

The audit is right. An ordinary hold lasts milliseconds, so the return must fall into those, or into an outage of shard 0.

It takes no expiry to be late by more than 1 ns. If the partner too returns in the hold, the late predicate ends at that return. `TestAReturnInAHoldIsJudgedByTheRulesOfEachTime` tries three kinds of change at six dates, and 15 of the 18 applied late, by up to 14 ms.

## The fix

The floor counted that end for a reason. A late predicate passes over a violation that lasts beyond its end, since the pair will report it. If a change then withdraws the pair, nobody does.
But that is so only once it has run, and in a hold it has not.

| Option | Why not |
|---|---|
| Leave all those ends out of the floor | That loses the violation that was passed over. |
| Start the return's predicates when the hold ends | The returns would have to be kept and checkpointed, with the pairs' positions of that moment, and the change would have cut their arrears meanwhile. |
| Cut every late predicate at the date | A pair that the change leaves alone still begins later, so nothing judges the time between. |
| Count only those that have begun, and fit the others to the change (chosen) | |

Only the last was built. After the new rules are installed, `refitLate` finds the pair's version at the date. If that has the same terms, the late predicate hands over where it goes on. Otherwise it ends at the date, and reports all that it finds.
Nothing in this asks whether there is a hold, so one that waits for credit, or behind another, no longer delays a change either.

## How it was checked

The stories that found it were played again with this fix and [the other](restart-in-a-hold.md), by `-sagas 30000`.

| 30,000 stories | Late changes | Lost violations | Time judged twice |
|---|---|---|---|
| With holds | 20, now 0 | 1, now 0 | 25, the same seeds |
| With holds that exempt nothing | Now 0 | 2, now 0 | 20 |
| With no hold | | 0 | 19, which failed alike before |

The last column is of [two](spans-overlap.md) [other](pair-outlives-its-rule.md) faults, which were still open. The oracle's 120 weathers with a hold passed.
