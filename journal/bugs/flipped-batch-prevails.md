# Open: a bit that flips in the proposer's memory changes a verdict everywhere

**Found by** [the design's own review](../decisions/saved-verdicts.md). It has only been shown by flipping a bit in a test, and never seen.

**How it shows.** Two replicas agree on some verdicts by a digest. A bit then flips in the leader's copy, before the log takes its checksum. The batch prevails over every judge, and readers get a verdict that none reached.

**Cause.** A batch must overrule a replica that differs, and nothing in it shows that a second replica had these very bytes.

| Weighed | Why not |
|---|---|
| The leader checks its entry once more | The bit can flip after any check that the same machine makes. |
| Replicas refuse a batch that their judge does not hold | An outvoted one, or one of another release, would then part from the log. |
| The batch carries the follower's checksum of the same verdicts, and every replica checks that | This would do. But digests are of whole entries and batches are cut anywhere, so it takes a round trip or a new digest, and a new format. Not built. |
| The proposer adds a checksum of its own | It covers only the microseconds from the copy to the log. The verdicts wait for milliseconds before that, and a predicate's name is spelt again from memory for as long as it lives. |
| The batch carries the agreed digest, and a replica that had it keeps its own bytes | That replica cannot tell whether the batch has flipped or its own memory, and one that is behind shows the batch before it has judged. |

**Test.** `TestABitThatFlipsInTheProposersMemoryChangesNoVerdict` is expected to fail.
