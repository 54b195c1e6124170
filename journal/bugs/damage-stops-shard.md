# Damage to a shard's only copy could stop it for good

An independent test of the operator's tools flipped one byte in the copied-forward event of an idle process. At the next expiry every replica that had the byte stopped at the same entry, and `--trust-disk` did not help.
The test reached three replicas through [damage from before an upgrade](old-damage-spreads.md), which is fixed. What remained needs a shard with one copy, or the same record damaged in all.

Expiry reads that event to copy it forward again, while it applies a tick that is already committed, and the judge reads it as the process's newest. To pass over it would make a replica differ from one
that can read it. An entry that gives the process up comes too late, since the tick is before it in the log.

So the record is now recovered. The checkpoint keeps for each file the XOR of its 4 KiB blocks, taken as they are written. That says which bits of a bad block are wrong, and the file's CRC says which block it is.
The replica writes the block back, logs a warning, and goes on with nothing lost. `TestALoneNodeMendsAnIdleProcessesLastEventAndGoesOn` and `TestAnyOneBlockIsMendedAndTwoAreLeftAlone` show it.
It costs up to 4 KiB a file in every checkpoint, and a pause to read the bad file once. To correct a byte from its record's CRC alone was rejected: worse damage would too often pass for such a byte.

With two bad blocks in one file the parity is not enough, and the shard still stops. So it does if the file was damaged under an earlier release, which kept no parity.
`TestALoneNodeGoesOnWithTwoBadBlocksInAnIdleProcessesLastEvent` shows that, as an expected failure.

**Tried and undone:** expiry dropped a process whose last chunk it could not read, and the machine ignored the spool's error. A shard with such a process in a rule opened, and stopped at a later tick all the same, because the judge reads that chunk too.
A replay must also give the verdicts that were already published from the sound bytes, under the same cursors, and it cannot without them.

**No fix that loses nothing is possible.** Two bad blocks are 8 KiB, and the checkpoint has 4 KiB of parity and a checksum. So there are two runs with different last states, and so different verdicts, that leave the same disk. More parity only raises the number of blocks that it takes.

An independent check accepted this for a repair that loses nothing. It does not rule out an operator's order to go on without the damaged events.

**That order was not built, since it is a new tool and no fix.** The shard would still stop until an operator gave it, and acknowledged events would then be gone, so the promise would be broken as it is now.
It cannot be an entry, because the tick that fails is before it in the log. It would have to rewrite the checkpoint offline, and the replay would then give other verdicts under cursors that readers hold.
Automatic skipping is the attempt above. A restore of the folder remains the way to go on, and it tells such readers that their cursors are lost.

The only copy has lost bytes that nothing can give back, and to stop with the files kept is the safe answer. The test now asserts that.

## A way to go on

A tester showed at 29ccf4dc that one bit in the log or the checkpoint also stopped a lone node for good, and that `trust-disk` then only deleted its log.

- **A bad entry that has been applied no longer stops it.** Most of the disk is such entries, and nothing but a read of history needs them. The node warns, and those reads fail until the entry expires.
  `TestALoneMemberGoesOnWithADamagedEntryThatItHasApplied` replaces a test that demanded the stop, and still requires that nothing is cut.
- **If the judge needs what is lost, the node stops as before, and says what to do.** `trust-disk` sets the shard's files aside, and starts it afresh. That needs no rewriting of a checkpoint, and readers' cursors are
  refused as after a restore. `TestALoneMemberStartsAfreshOnlyOnAnOrderAndKeepsItsData` and `TestALoneNodeThatCannotMendAFileStartsAfreshOnAnOrder` show it.

Bad blocks show only once the replica has joined and replays. So this part of the order lasts until the replica has been ready.

The cost is all of the shard's history, and any changes of rules if it is the only shard. A shard that was split off cannot start afresh. It has one copy only after a restore, which can be repeated.
