# A node that copies both halves of a split stores their history twice

A tester found it, after [the fix for adding a node](adding-a-node-deletes-history.md). Equal volumes were 55% full of history, and a node was added. One that held both halves was then emptied.
It filled its volume while refilling, and stayed out. A `cluster drain` onto such a node hung likewise.

**Cause.** The halves shared their files by hard links only on a node that held the parent. Each replica refilled by itself, entry by entry, and knew nothing of its sibling.
Two such nodes also lowered the budget, and so deleted history that fitted.

**Fix.** A node's logs that descend from one shard know each other (`wal.Kin`). Each ends its segments where a relative has, compares a full one with the relative's entry by entry, and gives its own up for a link. The machine's full files are merged at each survey of the disk. At first that went by address and checksum, which [lost data](split-merges-different-files.md).
The file's descriptor is replaced in place, so readers notice nothing, and a later cut takes a copy first, as after a split.

`TestARefilledNodeStoresTheCommonHistoryOfASplitOnce` and `TestRelativesStoreTheirCommonEntriesOnceAndPartSafely` show it. In the tester's runs, the refilled node now has 44 of 100 MiB free, and the others 45.

**Cost.** The common history still crosses the network twice, and is read back once. The logs of a split shard take one more sync for each segment. Indexes and verdicts take room twice until both copies are whole.

**The first fix also took all common history for linked.** A tester copied the folders with `cp -r`, or had 29ccf4dc refill them, and the volumes then refused events before any history was due.
Logs now merge when they open too, which reads the copies once (`TestRelativesThatWereCopiedWithoutTheirLinksShareAgain`). What is still stored twice, as when an earlier release chose the boundaries, again counts against the volume (`TestHistoryThatIsStoredTwiceExpiresBeforeItRefuses`).

| Also tried or considered | Why not |
|---|---|
| Seed the second replica with links, before it starts | It must wait for the first, and fails if the second's history begins earlier. |
| Follow a relative's boundaries, and no more | A small refill came as one batch, and so as one segment that reached past the split. Relatives now part their batches at the segment's size. |
