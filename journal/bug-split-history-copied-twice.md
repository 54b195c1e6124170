# A node that copies both halves of a split stores their history twice

A tester found it, after [the fix for adding a node](bug-adding-a-node-deletes-history.md). Equal volumes were 55% full of history, and a node was added. One that held both halves was then emptied.
It filled its volume while refilling, and stayed out. A `cluster drain` onto such a node hung likewise.

**Cause.** The halves share their files by hard links only on a node that held the parent. Each replica refills by itself, entry by entry, and knows nothing of its sibling.
The budget follows a majority's volumes, so one node's duplicate expires nothing.

It ends once enough of the common history has expired, by `--retain` or by a lower `--disk`, or once that node has more room. Nothing is lost, but the shards have one copy fewer meanwhile.
`TestARefilledNodeStoresTheCommonHistoryOfASplitOnce` shows the duplicate, as an expected failure.

**No fix has been tried.** To let that node lower the budget would delete history on all three for one node's fault. The right one is to seed the second replica's log with links to the first's segments, up to the split.
