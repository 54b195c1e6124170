# A bad byte in a shard's only copy can stop it for good (open)

An independent test of the operator's tools flipped one byte in the copied-forward event of an idle process. At the next expiry every replica that had the byte stopped at the same entry, and `--trust-disk` did not help.
The docs said that such a shard goes on.

The test reached three replicas through [damage from before an upgrade](bug-old-damage-spreads.md), which is fixed. What remains needs a shard with one copy, or the same record damaged in all.

Expiry reads that event to copy it forward again, while it applies a tick that is already committed. Two ways round were weighed, and neither was built for lack of time. To pass over the record would make
a replica differ from one that can read it. To commit an entry that gives the process up comes too late, since the tick is before it in the log.

`TestAShardGoesOnWithoutTheOnlyCopyOfAnIdleProcessesLastEvent` shows it, as an expected failure.
