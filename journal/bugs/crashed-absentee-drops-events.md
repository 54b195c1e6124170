# A replica that returned after an override dropped the last copy of acknowledged events

**Found by** a tester, at 29ccf4dc; [lineage.md](../decisions/lineage.md) had called it a limit. Two replicas acknowledged 300 events. One was killed and the other lost its disk. After `trust-disk` the rest went on.
The killed one returned, and overwrote the events with no warning.

**Cause.** A crashed replica knows only the commit index that it last saved. What follows looks like a tail that was never acknowledged, which Raft replaces after most failovers.

**Fix.** A replica that overrides its wait moves its term to the next million. An absentee whose entries are replaced across such a boundary, by entries, a snapshot or a repair, first links their segments into
`shard-N.aside-…`, and logs that. It then rejoins by itself. `TestACrashedAbsenteeSetsAsideWhatAnOverrideGaveUp` and `TestWhatWasNeverCommittedIsNotSetAside` show both sides.

| Rejected | Why |
|---|---|
| Set every replaced tail aside | Each failover would leave a folder that nothing may delete, and a false warning. |
| Count overrides in the replicas' reports | It needs two formats changed, and a trusted disk may have forgotten the count. The term is already replicated, and older nodes pass it on. |
| Keep the absentee out, as after a clean stop | After the commonest override, a restart beside a dead leader, that leader would need an operator for a tail that nobody was told of. |

**Cost.** Terms are large after an override. A tail that was never acknowledged may be set aside too, with the rest of its segment of up to 64 MiB. No command reads the folder.
An override that an earlier release made has no leap, and is not noticed.
