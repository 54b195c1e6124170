# A rehearsal saved a checkpoint, so its node could not go back

The full test run found it. A node that was put back on the old judge could not read its checkpoint of entry 1.

**Cause.** A change of rules asks for a checkpoint, which a rehearsal never saves. That request outlived a failed copy, after which the machine began again with no checkpoint, and so did not yet know that another judge was in charge.
That was harmless until the fix for full disks had a replica stop at the very entry at which a checkpoint is due. I first blamed the periodic checkpoint on a starved machine, but the node had run for only 0.1 s.

**Fix.** Closing the machine drops the request. It costs nothing, since the replay makes it again.

`TestARehearsalThatStartsAgainAsksForNoCheckpoint` shows it.
