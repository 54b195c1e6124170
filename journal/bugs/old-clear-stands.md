# Open: time that the third release wrongly called clear is not corrected

A tester traced it at 29ccf4dc, from [the ninth check](../measurements/ninth-check.md)'s fault H. Between two changes that a message orders against their times, ddd3f41 published `clear`. `check` on an export now says `skew`.

A published verdict is never retracted, so only a late `uncertain` span could correct it, and that needs the kept history to be judged again at the upgrade.

**Built and dropped.** At the upgrade, each pair that ever had an early message was judged again by a late predicate, which published only such spans. The test then passed.
But with 12 processes and a minute of history, that took all of the rule's budget, or five times its usual work, and did about 3 s of history a second. An hour's would take 20 minutes, just when a shard has least to spare.
It also left out `all` rules and quiet pairs. Each span is shorter than epsilon and lies between two violations, so late verdicts would be the worse fault. [A backtest](../../docs/history.md) gives them on demand.

`TestSkewThatTheThirdReleaseCalledClearIsCorrected` is expected to fail.

**Is it a limit?** Only once the two changes have expired. In one run b's change names a's message, and the time between them is `skew`. In another it names none, and `clear` is right.
The third release published the same in both, and the disks then differ in nothing that is kept. While the events are kept the runs differ, so it stays a known issue.

**Second opinion.** A second reader agreed that it is a limit only after expiry. They hold it unproven that the disks then differ in nothing, since a checkpoint may remember an early message.

**[The new judge](../decisions/taking-over-from-the-old-judge.md) does not end it.** It judges only what was unpublished, for the cost that is given above.
