# The model load after the fixes to changes, waits and the handover

The question was whether those fixes had cost speed. `skewmon bench --duration 30s` ran three times for each build, in turn, on a quiet machine of 32 cores, with three nodes of two cores each.

| Build | p99, ms | Cores that a node used | Peak memory, MB | Missed or wrong |
|---|---|---|---|---|
| The sixth release | 32.3, 30.4, 30.1 | 1.25 to 1.42 | 370 to 448 | None |
| e96833bb | 31.1, 32.3, 28.7 | 1.33 to 1.46 | 347 to 363 | None |

The times are level, and the nodes use about 4% more CPU. The towers' messages were quick. Slow ones, and several shards, were not timed.
