# The bridge used up `trust-disk`

**Found by** `TestARestoreAcrossAnEarlierReleasesSplitGivesEachViolationOnce`, once in CI. It stalled at the same wait in 1 of 89 more runs.

**How it showed.** Archives of an earlier release, from either side of a split, were started after `trust-disk`. The older shard never parted from its child, and its leader asked for `trust-disk` again.

**Cause.** The order is a file that one start deletes, and that start was the bridge's. The bridge is stopped once the folder is converted, which can be before the shard has parted. The node that took over then had no order.

**Fix.** To the operator the two are one start. So the node inherits an order that was in force when its bridge began, for what is left of the 5 minutes.

**Wrong guesses.** The archive's fixed ports, which are only names, since the nodes listen on free ones. And the recent changes to the log, which do not touch the order.

**Test.** `TestTrustInADiskOutlastsTheBridge` starts the newer nodes only after the older ones' bridges have ended. It fails without the fix.
