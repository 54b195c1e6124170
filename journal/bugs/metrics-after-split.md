# Metrics counted violations twice after a split

An independent test of the clients found it. The sum of `skewmon_verdicts_total` over shards gave 40 for 20 violations.

A new shard starts as a copy of its parent, with the parent's counts.

It now sets them to zero as it parts, and shows none before that.

`TestASplitLeavesNoHoleInWhatIsKeptAndCountsNothingTwice` shows it. A shard that an earlier release split off keeps its surplus, which is constant and does not affect `increase()`.

An independent test of the operator's tools saw that surplus after an upgrade, and a recount of the kept verdicts at the upgrade was tried. The sum was then right, 36 in place of 48.
But the shard's counter fell from 21 to 9. Prometheus takes that for a reset: under `promtool`, `increase()` gave 9 violations where none had happened. So it was left out.
Nor could a recount be right once some of the shard's own verdicts have expired, since that release did not keep the counts as of the split.

So this part is open. `TestAnEarlierReleasesSplitCountsNothingTwice` is an expected failure: on folders that the second release split, the shards count 336 violations of 184.

**Closed as a limit.** That release kept no count as of the split. `TestAfterAnEarlierReleasesSplitEachNewViolationCountsOnce` replaces the marked test, and demands that the increase is exact.
