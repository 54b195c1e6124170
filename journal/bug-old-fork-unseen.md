# Open: a fork of the first three releases can go unseen after an upgrade

[The lineage's design](lineage.md) listed it as a limit. Backups had run apart from their cluster under one of those releases, and a log had expired at that term. After the upgrade, one history passes for a prefix of the other.

**It is a limit only in part.** If the two logs keep no index in common, a fork looks just like a replica that lagged. If they do, their entries there differ, and nobody compares them. A review found that, and it has not been shown on real nodes.

**Why it is open.** A lineage names each term by its first proposal, which is gone. Checksums of later entries would have to be at indexes that both logs keep, and lineages that the fourth release has already made have none.
So it needs a new exchange between replicas, before any Raft message passes. That has not been built. Finish a restore before you upgrade.

`TestAnOldReleasesForkIsFoundThoughItsStartHasExpired` is expected to fail.
