# After a restore, departed processes were waited for without end

An independent test of the operator's tools found it. Some processes reported during a backup and were gone by the restore. A shard whose copy
of them was newer than their home waited past `max_silence`, and `retire` failed.

The home took any position other than its own for an older one, and answered that it had more. It now says so only if it is ahead. Otherwise
it goes by its own silence, seals the process where it has it, and lets the copy be sealed where that ends.

`retire` had a relative: it asked only the home, which after a restore may know an older incarnation than a copy, or none. It now takes the newest that any shard has.

`TestACopyThatIsAheadIsSealedByItsHomesSilence` and `TestARunThatOnlyACopyRemembersCanBeRetired` show them. `retire` makes one more call to each shard.
