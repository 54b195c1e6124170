# A second upgrade did not wait for every node

An independent test of the operator's tools noted it from the code. A node wrote its `release` file once all members had answered, before any quorum. The old binary could still be put back then, and left the file,
so the next upgrade ran shards while other nodes had the old release.

The file is now written when a replica first applies an entry of this release, which the old binary cannot pass. `TestAFolderCountsAsUpgradedOnlyOnceItsShardHasRun` shows it. A node that restarts before that waits for all members again.
