# A backtest with `--to` waited for a process that no rule names

A tester found it, also in 29ccf4dc: a dead stranger made the backtest exit 3. The first fix had left out such processes only where the range had no end, for no good reason. That condition is gone. `TestABacktestWaitsOnlyForProcessesThatItsRulesName` has both kinds of range.
