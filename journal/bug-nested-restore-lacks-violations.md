# Open: a restore from archives of three ages can lack violations

It showed when the tests of old splits moved from disks in memory to real ones, for [the bridge](bridge.md). Nine nodes start from archives of three moments, with a split of the second release and later splits between them, and the events are sent again.

**How it shows.** 203 of the 208 violations come, and no more within a minute. The five are the newest of two pairs. On a very busy machine that happened in about 1 run of 4.
In a few other runs the newest nodes were turned away, with `the cluster has gone on from older backups`, and nothing changed.

**Wrong guess.** The restart that ends an upgrade was blamed. But it also shows if the archives are upgraded first, and bc6d8532 alone stopped at 203 in 1 run of 4 on real disks. In memory that release passed about 30 runs of 30, also with pauses and restarts.

**Not known.** The cause, and whether that time is still undecided or is published as something else.

`TestARestoreAcrossNestedSplitsGivesEachViolationOnRealDisks` shows it sometimes. [`skewmon backup`](../docs/operations.md#backing-up-and-restoring) copies one moment, and so avoids it.
