# A backtest with no end passed time of which nothing was saved

A tester found it at 29ccf4dc. All senders were cut off for 8 s and clashed meanwhile. `check --from T` exited 0 with no note, and so did `export`.

**Cause.** A range with no end was taken to stop at each process's last event, however old.

**Fix.** It is undecided from the last event of the slowest running process. To say so always would make every healthy backtest exit 3, so 2 s are allowed for heartbeats, unless nothing of the range is saved.

`TestARangeWithNoEndNamesTheTimeOfWhichNothingIsSaved` shows it.

**A fault of the fix,** found by its tester: a dead process that no rule named made every such backtest exit 3, since all are read as possible relays. Only the named ones now count.
`TestABacktestWithNoEndWaitsOnlyForProcessesThatItsRulesName` shows it.
