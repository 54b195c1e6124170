# A seal was not copied once its process had returned

It was found by reading, and then shown by an independent test of the fixes to copying. While a shard was down, a member left for its silence, the others had an outage, and the member restarted.
That shard's `all` rules kept the member throughout, and called the outage a `gap`.

A copy brought a process's events and its present standing, but not its earlier seals. The home now puts each of those among the frames, just before the one with which the process returned. The entry's format is unchanged.

`TestACopyLeavesItsGroupWhereItsHomeSealedIt` shows it. The fix costs one more look at the home's detector for each process whose history is read.
