# No fault: good clocks are briefly `skew` while two shards are cut apart

**Found by** an outside checker, in 7 runs of 7: 340 to 1,250 s, summed over all predicates. No violation was missed.

**Traced,** on six nodes that shared four cores, with 120 towers and a cut of 20 s. Before and after the cut, the only `skew` was of near misses, 1 ns each. During it there were 213 s in 7,400 spans, of which the longest was 0.2 s.
The towers that I exported had four references before and after the cut, and during it only one. Now and then a frame's bounds were 7 to 10 ms wide on one side, since it had waited for a core.

Such a frame looks like a freeze, which is one sign of skew. Its violations are still reported, and its time is `clear` only by bounds that the two clocks share. Across the cut they share none.
Each side's idea of the cluster's time could stand in for those, but nothing then checks one against the other. So I left it: the doubt is what the contract asks for.

A second run on two starved cores had 6,160 s of sampled pairs' time, of which 3,160 s were in doubt for that reason, and none was skewed so as to hide a violation. [That has another cause.](queue-sets-clock-adrift.md)
