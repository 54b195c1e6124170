# Readers by time held up their shard

**Found by** measuring a cost that [the design](../decisions/verdicts-by-time.md) had left open. With 980,000 edges on one node, 16 clients that read verdicts by time made another rule 4.5 s late, and saving fell behind. That grew with their number.

**Cause.** Each read copies every predicate's progress under the machine's lock, for about 0.25 s. They all queued for that lock, so each entry waited for all of them.

**Fix.** They queue outside it, one at a time, and each leaves the machine alone for as long as it took. The other rule was then 0.7 s late. `TestAnEntryWaitsForOneDearLookAtMost` shows the queue.

**Cost.** Such a shard answers two of those reads a second, where it answered three.

**Option not taken.** `status` shares one look between readers. A view by time must show all that was saved before its request.
