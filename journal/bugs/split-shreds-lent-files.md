# Adding nodes while history expired could destroy a shard

An independent test of the core added three nodes to a cluster at its disk budget, over slow links. The halves of a split share files. One half lent a checkpoint and then
expired its files; the other deleted their last name and shredded them. Each lender in turn took the short read for damage, and deleted its state.

A lender now pins the files with a lock that shredding respects: `TestAPinnedFileOutlivesTheShreddingOfItsOtherName`. It also takes a bad read for damage only if its checkpoint
still lists the file, and [deletes nothing](damage-spreads.md) before a replacement has arrived. A pinned file is freed all at once, which may hold up a sync for a moment.
