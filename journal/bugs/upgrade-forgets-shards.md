# An upgrade forgot that `--shards` had fixed the count

An independent test of the operator's tools upgraded a cluster of the first release that had been given `--shards 1`, and added a node. The shard was split, which cannot be undone.
That release never split, so its roster did not record that the count was given, and the flag was read only when a cluster was founded.

A node that is still given the count now marks a roster of that format as fixed, and the next version keeps the mark. `TestTheFirstReleasesShardCountStaysFixed` shows it. It costs nothing.
