# After a split, a read by time left out standing violations with no note

A tester of the operator's tools found it at 70e4bbc4. Once the new half had expired some history, the pairs that stayed got an empty answer, though they were violated.

**Cause.** A reader skips all that a parent keeps from before a split, once its child has expired anything. The parent did not know that, and counted on its verdict being read.

**Fix.** The node compares the lasting verdicts with where a reader would start, and gives the `expired` note if one lies before that. It costs a read by time one more question to each shard.

`TestAfterASplitAStandingViolationIsGivenOrCalledExpired` shows it.
