# Volumes that an earlier release filled may need more room once

It was found while fixing [the paused sender](paused-sender-fills-all-disks.md), by starting this code on folders that 29ccf4dc had filled to the last byte.

| What filled them | Result |
|---|---|
| Its own history, on one node | It came back, in 1 run of 1. |
| Last events, on all three | They saved events and answered reads again, in 1 of 1. |
| A backlog's verdicts, on all three | They recovered in 2 runs of 4. In the others events still got 503 after 30 s. |

**Cause.** The old judge had gone past what fits. Its log has batches that a replay must also write to a spool, or its checkpoint has verdicts that must still be saved in the log. Nothing can expire before that, and expiry frees room only through a checkpoint.

**The cure** is more room on two of the nodes. Nothing is lost. `TestVolumesThatABacklogHasAlreadyFilledClearByThemselves` shows both, as an expected failure.

| Considered | Why not |
|---|---|
| Hold the spools in memory while the disk is full | The checkpoint that frees the log still needs them on disk. |
| Delete expired files before that checkpoint | All three replicas would do so at once, and a power cut in between would leave none that opens. |
| Delete the log's index files, which can be rebuilt | They were only 0.6 of 128 MiB. |

**An attempt that failed.** A prototype gave the machine's files unbounded room in memory, which is the most that any scheme for the spools could gain. All three nodes stayed stuck in 5 runs of 5, now on the log.
Volumes that grew by 1 MiB at a time showed why. The test's 24 MiB needed 7 more for one node to be ready, and in another run 12 for all. In that one the log alone reached 25 MiB.
The backlog's verdicts must enter the log before anything ahead of them may expire. To fold them during the replay would make a replica's verdicts depend on its own disk.

**Left to try.** A log entry that has every replica replace its unsaved verdicts by a fold. It needs a new format, and a replay that can reach it without spooling them.

It is no limit: the folders hold all that a right answer needs, and only room is lacking.

**[The new judge](../decisions/taking-over-from-the-old-judge.md) does not end it.** The verdicts that do not fit are the old judge's, in its log or checkpoint, and a rehearsal must write them before anything may expire.
