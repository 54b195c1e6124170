# A full shard refused everyone while its expiry idled

**Found by** the outside checker's `disk-cut`, with `--disk` and `--disk-limit` of 12 MiB.

**How it showed.** A third of 600 towers returned from a cut of 25 s, at 100,000 changes a second. Their backlog filled the shard, which then saved nothing for about 4 s, with one of four cores busy.

**Cause.** An expiry copies each process's last frames forward. To leave time for ingestion, it moved about 512 frames at each tick of 50 ms, even while the shard refused all events. A build that logged each call showed 3.1 s of that, after 0.6 s of judging.

**Fix.** A full shard moves 16 times as many at a tick, and does not rest for their number. The limits on the bytes that it moves stay.

**Test.** `TestAFullShardSparesNoTimeForIngestionAsItMakesRoom`, whose shard was full for 3.9 s. In one more run of `disk-cut`, on shared cores, no second of the recovery saved under 138,000 events. The slowest verdict took 5.4 s, against 6.1 and 6.9.

**Cost.** A tick of a full shard can take longer, and reads wait for it. That was not timed.

**Not shown.** [Earlier runs](../decisions/checkers-excuses.md) were up to 13 s late and reported every violation. These sealed the cut senders after some seconds, so 13% of the violations lay in a `gap`, and none that was reported took 10 s. Why they differ is not known, so this may be only one cause.
