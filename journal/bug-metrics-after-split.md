# Metrics counted violations twice after a split

An independent test of the clients found it. The sum of `skewmon_verdicts_total` over shards gave 40 for 20 violations.

A new shard starts as a copy of its parent, with the parent's counts.

It now sets them to zero as it parts, and shows none before that.

`TestASplitLeavesNoHoleInWhatIsKeptAndCountsNothingTwice` shows it. A shard that an earlier release split off keeps its surplus, which is constant and does not affect `increase()`.
