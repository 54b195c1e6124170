# An upgrade deleted history from before an earlier release's split

It was found while attacking [the fix for drains](drain-fills-receiver.md). 29ccf4dc held 72 MiB on 170 MiB volumes, and grew from three nodes to four. After the upgrade, a third of the events expired.

**Cause.** [History that two shards share counts once](adding-a-node-deletes-history.md), up to the byte at which they parted. Earlier releases did not record that byte, so all of it counted twice.
An upgrade within seconds of the split did not show it, which is why earlier runs passed. The new machine had probably replayed the split.

**Fix.** Without that record, the node compares the two shards' steps of expiry, which are the same up to the split. It takes them to have parted at the first that differs.

**Tests.** `TestHistoryFromBeforeAnEarlierReleasesSplitCountsOnce` runs an earlier release's folders, and fails without the fix. `TestStepsShowWhereTwoHalvesParted` checks the comparison.
On real processes, four and five nodes now lose nothing in the upgrade, nor in a refill, drain or growth after it.

**Cost.** The guess is up to one step too late. Until the common history has expired, such a node may keep that much more than its budgets.

**Also considered.** To count hard links would need no guess. But a node that is refilled has none at first, and would delete history on all three.
