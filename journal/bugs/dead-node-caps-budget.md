# A dead node's last report capped a shard's budget

A tester found it, in [the fix for drains](drain-fills-receiver.md). A node died while shard 0 held 12 MiB, which then expired by `--retain`. Shard 1's budget stayed at 18 MiB, not 31, and events that fitted were deleted.

**Cause.** A shard must fit the most crowded of its nodes, and the dead one's report never changed. Where `--disk` is the bound, that was so before that fix too.

**Tried and undone.** In 64df0c85 a report kept only its volume's size after 5 s without an answer, and the tester's runs lost nothing. But the budget then doubled whenever the only crowded node paused.
Another tester froze that node for 25 s, with five nodes on 40 MiB volumes and `--disk 34MiB`. Both healthy holders of a shard filled their volumes, and it stayed down, in 5 runs of 6. Why their history spools swelled was not traced.
That takes one ordinary pause, where this fault takes an outage and a shift of load, and only keeps the budget as it was.

**Fix.** Shares are gone. [A node asks for its oldest step to expire](../decisions/history-that-fits.md#one-budget-for-a-node), and a dead one asks for nothing.

**Tests.** `TestADeadNodesOtherShardsStopTakingFromTheBudget`, `TestASilentNodeAsksForNothing`, and `TestShardsFillNoVolumeWhileTheirOneCommonNodeIsAway` for what undid the first fix.
