# Adding an edge between two shards published lost time

**Found by** an independent test that checked a record of requests, on the sixth release, with no fault.

**How it showed.** In a cluster that had expired some history, a new edge between running processes of two shards gave a `gap` for `*` and a `lost` alert. That time lay long before the edge, and had been judged.

**Cause.** A copy begins with a whole chunk, so its first events can be from time that has expired in the shard. That counted as lost for every rule that had the process as a member.

**A first fix was not enough.** It counted only the time since the process became a member, and the test's script passed once. But every judge seats all of a topology's processes, whoever owns their edges. One that had long had an edge in its own shard was thus an old member everywhere.

**Fix.** Under `neighbours` a process counts from the date of its oldest edge in this shard (`kernel.Sparse`).

**Test.** `TestANewEdgeLosesOnlyExpiredTimeAfterItsDate`. It also requires the loss where the edge is older than what expired.
