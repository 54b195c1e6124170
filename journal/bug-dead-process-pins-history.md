# Open: one dead process keeps all history from expiring

Found by reading bc6d8532. While a predicate waits for a silent process, everything that any shard has saved since then stays, because any process may have relayed a message. That lasts for `max_silence`, an hour by default.
At the model load it would be about 60 GB under `--disk 10GiB`, which was not run.

**Test.** In `TestADeadProcessKeepsNoUnrelatedHistoryFromExpiring`, under `--retain 5s`, none of an unrelated process's events had expired after two minutes. With no death, 11,500 had. Nobody there ever receives a message, so none can be a relay.

No fix was tried, since the judge that has it is being replaced. `TestUndecidedHistoryGrowsPastTheBudgetAndThenExpires` must still pass after one: the dead process's partner needs its history.
