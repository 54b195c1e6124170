# Reports took memory for every pair that had been violated

**Found** as a lead by an independent test of the system's limits: twenty `report --top 10` at once, over 100,000 pairs, added 1 GB to two nodes.
It mattered more once [past pairs](past-pairs-fill-memory.md) no longer killed a node first, since totals are kept for 30 days.

**Cause.** A report summed up every predicate of its period in one map before it ranked them, even those that its filter left out, and nothing bounded how many ran at once. `--whole` kept an entry for each pair too.

**Fix.** A pass covers the predicates whose hashes have one prefix, and lengthens that whenever it holds over 131,072. Further passes take the rest, each with a view of its own, and only the top lines are kept between them.
A node makes as many passes at once as it has cores, up to four. `--whole` drops the pairs whose violations have ended.

Three nodes of one core on a busy machine, with ten reports at once, one run each:

| | Pairs | Peak | Answered |
|---|---|---|---|
| Before | 390,000 | 2,156 MB | 1 of 10 |
| Four passes at once | 390,000 | 471 MB | none |
| The same, resting within a page | 260,000 | 778 MB | none |
| **One for each core,** resting within a page | 260,000 | 489 MB | all, in 51 s |

The failures were `no_quorum`: the passes starved the replica until it was 300 ms behind, so each call was moved to another, which then fell behind too.

**What it costs.** Each pass reads all the period's pages, so past 131,072 predicates the time grows with their square. An answer with no `top` is still held whole while it is sent.

**Tests.** `TestAReportInPartsHoldsFewLinesAndMissesNone`, `TestSpellsKeepOnlyThePairsThatAreViolated`. On real nodes, a report of 509,202 lines had each pair's true count. No test covers the number of passes at once.
