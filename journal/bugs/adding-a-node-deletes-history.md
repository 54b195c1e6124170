# Adding a node deleted history

A tester found it, at 29ccf4dc. Three nodes with `--disk 100MiB` held 54 MiB each. After `cluster add` of a fourth, 32,412 of 54,012 events were left.

**Cause.** A node gave each of its shards an equal part of `--disk`. Two nodes held both halves of the split, and each half counted all the history from before it, though they share those files.
A drain or a rebalance did the same with no split: an idle shard that moved in took half of a busy one's budget. Another tester saw one swap of two shards delete 29% of all events.

**Fix.** Both halves record the byte at which they parted, and a node counts what they have in common once. A shard also gets whatever the node's other shards leave unused, and one that is moving away is not counted.
So history expires only once all of it together passes the flag.

`TestAddingANodeExpiresNothingThatFits` and `TestShardsExpireOnlyWhatDoesNotFitTogether` show it.

**Cost.** A node that copied both halves from its peers [stored their common history twice](split-history-copied-twice.md), which is mended too.

**The first idea** was to count hard links instead. To replace one node, or to refill its disk, would then have deleted history on all three.
