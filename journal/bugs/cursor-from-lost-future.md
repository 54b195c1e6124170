# A cursor from a lost future skipped verdicts

The project's own guide to backups admitted it. A cursor was only an ordinal for each shard. After a restore the shards give out the lost ordinals again, so once they had passed a subscriber's cursor
it was accepted, and the verdicts before it were silently skipped.

Each shard now keeps its *eras*: the ordinal at which the ticks began to come from another leader, and that leader's random name for them. A cursor has the era of each ordinal, and a replica that has another era
there answers 409. A restore restarts every node, so what follows it is always in new eras. Eras are forgotten with their verdicts. A cursor without eras is read as before.

`TestACursorFromAFutureThatARestoreHasLostIsRefused` shows it, at a node that holds the shard and at one that does not.

A cursor is up to eight characters longer for each shard. One that an earlier release gave out cannot be checked.
