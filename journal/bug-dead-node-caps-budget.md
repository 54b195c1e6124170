# A dead node's last report capped a shard's budget

A tester found it, in [the fix for drains](bug-drain-fills-receiver.md). A node died while shard 0 held 12 MiB, which then expired by `--retain`. Shard 1's budget stayed at 18 MiB, not 31, and events that fitted were deleted.

**Cause.** A shard must fit the most crowded of its nodes, and the dead one's report never changed. Where `--disk` is the bound, that was so before that fix too.

**Fix.** After 5 s without an answer, a report keeps only its volume's size. `TestADeadNodesOtherShardsStopTakingFromTheBudget` shows it, and the tester's runs lose nothing.

**Cost.** While the only crowded node is down, its shards may grow past what it can hold. They shrink again once it reports.
