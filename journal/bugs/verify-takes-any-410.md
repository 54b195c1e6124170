# `verify` took any 410 for a good answer

A tester read it in the code, at 29ccf4dc. A read-back or a subscriber that got `expired` counted as passing, so no run could have seen [history](other-files-delete-history.md) [being](adding-a-node-deletes-history.md) [deleted](recent-events-expire-early.md).

**Fix.** A 410 now breaks the promise unless the events are older than `--retain`, or some node's folder has reached 60% of `--disk` or of its volume. `TestOnlyTheFlagsJustifyA410` shows it.

It does not go by the budget that a node reports, since that was the very number that was wrong. Of an existing cluster it sees no folders, and takes the bytes of history from the metrics.
