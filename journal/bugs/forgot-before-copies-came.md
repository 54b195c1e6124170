# A shard forgot its own members before their partners' copies came

**Found by** the project's own `TestNamesAreForgottenInEveryShardAndMayRestart`, which once counted 52 of 56 violations when it was starved of CPU.

**How it showed.** Two processes overlap and leave, each saved in time by its own shard. The copy of one is held up for longer than `--retain`, or than the disk budget keeps history. Their violation got no verdict at all.

**Cause.** A shard [kept what others had yet to copy](expired-before-copied.md), but took no account of what it had yet to copy itself. It forgot the one that had left, and the copy then had nobody to pair with.

**Fix.** The time in a leader's ticks is now also no later than when it last had all of each source's events, less 5 s or `--retain` for partners that were saved a little later.
`TestAShardKeepsThoseThatLeftUntilItHasTheCopiesOfTheirTime` holds the copies back, and shows it.

**Cost.** While a shard is down, the history of those that copy from it grows up to `--disk` too. Under a tight budget, those that have left are kept about 6 s longer.
