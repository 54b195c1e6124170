# A new follower got nothing from a shard whose parent had no quorum

**Found by** an independent test of the shards.

**How it showed.** Long after a split, shard 0 lost its quorum. A follower with no cursor got 200 and silence from the healthy shard.

**Cause.** A shard is read only once its parent has been read up to their split. The reader's place in the parent was still "the oldest", which is before anything.

**Fix.** The reader's place is [a real ordinal](cursor-now.md) now, which any of the parent's replicas can give. If it is past the split, the child is read at once.
While the parent still keeps verdicts from before the split, or none of its replicas runs, the child must wait, or a predicate's verdicts would come out of order.

**Test.** `TestAShardIsFollowedWhileItsParentHasNoQuorum` in `internal/cluster/node`. **Cost.** None.
