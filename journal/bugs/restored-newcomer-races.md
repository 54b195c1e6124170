# A restore across a move could leave a shard asking for `--trust-disk`

**Found by** `TestBackupsFromEitherSideOfAMoveRestore`, which failed in 3 of 350 runs on busy cores.

**Cause.** The three founders' archives were from before a move, and the newcomer's from after. All started together. The founders heard one another first, and began as the old group.
The newcomer had heard them just before that, so it took part too, and won an election with its later log. Two founders then discarded their copies, and the shard waited for the operator.

**Fix.** A replica that starts waits up to 2 s to hear from those that the roster seats, and its disk does not know. It then takes the newcomer's members, as it usually did. The test passed 640 runs of 640.
`TestRestoredFoundersBeginNothingThatASlowNewcomerWouldUndo` forces the race in the simulation, and fails without the wait. A newcomer that starts just as the 2 s end can still meet it.

**Cost.** Such a replica starts up to 2 s later if that newcomer is down.
