# A brief violation after a restore went unalerted

The fix for [replayed alerts](restore-replays-alerts.md) left it. The alerts' cursor was in an era that a restore had wholly lost. The restored shard published a violation that ended, and changed its leader,
all before alerting resumed. Alerting then started at the era that had the cursor's place. The verdict was kept, and only its alert was missing.

Eras have random names, so nothing said which began after the lost one. To name them by the time was written and not kept, since it depends on the nodes' clocks.

Alerting now saves, beside its cursor, the names of the eras that it has read. A restored shard's history is a start of the lost one followed by eras with new names, so alerting goes on after the last era that it knows.
That also mends a relative: a node that led twice has two eras of one name, and alerting went back to the first.

`TestAlertsCountWhatARestoredShardFoundUnderAnEarlierLeader` shows it on six nodes, and `TestAReaderOfALostFutureRejoinsWhereTheRestoreBegan` has the cases.

It costs up to 1,024 numbers in each receiver's saved state. A backup that is older than all of them has its kept violations alerted again.
