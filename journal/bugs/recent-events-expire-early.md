# Events expired long before `--retain`

A tester found it, at 29ccf4dc. Under `--retain 40s`, two processes were quiet for 38 s and then sent 3,000 events each. The first 100 were gone 8 s later.

**Cause.** A chunk expires with its first event. One that had recent events too was copied forward, but only if fewer than 2,048 events followed it, since those must be copied with it. Otherwise it was dropped.

**Fix.** Expiry now waits for such a chunk, as it already did for one that another shard had yet to copy. `TestABurstAfterAPauseIsKeptForAllOfRetain` shows it.

**Cost.** The shard's other history waits too, for at most another `--retain`. `--disk` still bounds it.

To copy only the one chunk would avoid that wait, but a process's index only grows at its end. All of it would be written again within one entry.

**The fix uncovered a crash.** A full shard asks who is behind the event in expiry's way. When expiry waited for such a chunk there was no such event, and every replica failed on an expired one.
`TestOnSmallDisksTheFlagsJustifyEveryExpiry` met it in 2 of 64 stories, and the test above now has it too.
