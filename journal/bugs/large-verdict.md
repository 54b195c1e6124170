# A batch of verdicts that could not be proposed was retried in silence

**Found by** a tester, at 29ccf4dc. 600 members with 30 KB of state joined a violated `all` rule. All of the shard's verdicts stopped, and every node said that it was ready.

**Cause.** Each join published the whole witness again, so later verdicts waited behind 5 GB. That is mended in the judge. Besides, `proposeBatch` dropped every error, and a stretch's size left out the heads of its pieces.

**Fix.** An error that does not pass by itself is logged, and makes the node unready until a batch is proposed. The heads count, so no stretch can outgrow an entry.

**Tests.** `TestABatchThatCannotBeProposedIsReportedOnceAndUntilOneIs`. `TestAWitnessOfAnySizeIsSaved` passed before too, and guards both sides of the limit.
Three nodes of 29ccf4dc that were killed with those 5 GB unsaved gave new verdicts 53 s after they were started on this release, and took up to 4.7 GB each meanwhile.

**Wrong guess.** That a verdict of over 16 MiB gets `ErrTooLarge`, so that batches must span entries. A stretch of over 15 MiB was already saved as its checksum, and no format had to change.
