# Followers that stopped reading filled a node

**Found by** an independent test of the system's limits.

**How it showed.** 2,000 followers, which is within the limit, asked for all verdicts and read none. A node of one core grew from 230 MB to 2 to 4 GB, and took 15 to 20 s to answer another request.

**Cause.** Each had a feed of its own, with two buffers of 0.6 MB, and all encoded at once. Nothing bounded them together.

**Fix.** Two bounds, in `serve/api`:

- Feeds that have been behind for a second take turns of 10 ms, as many at a time as there are cores, and give up their buffers while they wait. Live followers do not queue.
- Writes in progress may hold 128 MiB. Past that, the one that has stalled longest is dropped, once it has for a second. The reader can resume from its cursor.

The same run now peaks at 870 MB, and other requests take up to 4 s (one run, on a busy machine).

**Options that lost.** Smaller batches still leave about 400 kB for each reader, and would slow every ordinary read of history. Making readers wait for the budget would let the stalled ones hold up the rest.

**A wrong turn.** A turn first ended the batch. A follower whose first page was slow to come from another node would then have had its 200 before the 410 of an expired cursor.

**Not covered.** A node that reads a shard from another keeps up to two pages of 128 kB ahead for each reader.

**Test.** `TestReadersThatStallHoldOnlyABudgetTogether` shows the budget. The turns were seen only in the run above.
