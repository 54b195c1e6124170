# After a fresh start, the old checkpoint opened on the new log

**Found by** a tester, at 29ccf4dc. Every replica lost its `log` folder, and started afresh by `trust-disk`. The shard caught up until the new log was as long as the old, and then failed to apply it, for good.

**Cause.** A checkpoint was matched to a log by index and term, and a fresh log uses both again.

**Fix.** Before it joins, a replica whose checkpoint lies beyond its log asks whether any member's log reaches it, on the same [lineage](../decisions/lineage.md). If none does, the checkpoint is set aside.
`TestACheckpointDoesNotOpenOnALogThatStartedAfresh` shows it.

To compare lineages when the checkpoint opens was rejected: the shard would still wait until then, and the entry to compare may have expired. To drop every checkpoint that is ahead of its own log would
throw away a copy that had just arrived before a crash.

A shard that has moved, as every restored one has, could not start afresh at all, since no member knew its voters. They now come from the roster once every holder has said that it has none.
I let a split's child do so too, and it saved events, but every read failed: readers enter it at its parent's last verdict. So it is refused. `TestARestoredLoneNodeThatLosesItsLogsGoesOnAfterAnOrder` has these cases.

**Cost.** In 2,500 simulated storms, a checkpoint was set aside 3 times with no override. It is then copied again, and the folder is the operator's to delete.
