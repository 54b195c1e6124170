# A restore made every kept violation alert again

An independent test of the connectors archived five nodes one at a time, as the manual says, and restored them. Shard 0 held an alert cursor that was ahead of the restored
shard 1. The read got `conflict`, alerting started every shard at its oldest verdict, and incidents that had long resolved paged again.

Each shard now keeps its place, and only one that has lost it moves: to the start of the era that follows the cursor's, which is where the restore parted from the lost future.
A cursor whose whole era is lost needed [a further fix](restore-skips-alert.md).
`TestAlertsCountEachViolationOnceAfterOneShardIsRestored`, `TestARestoreOfOneShardReplaysNoIncidents`
and `TestAReaderOfALostFutureRejoinsWhereTheRestoreBegan` show it.
