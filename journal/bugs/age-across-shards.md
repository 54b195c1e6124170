# Which shard's history is the older

`TestNoNodesShardsKeepMoreThanItsDisk` failed about once in 50 runs: a node kept only 887,202 bytes of shard 1, where 944 kB are required. The test was wrong.

**Cause.** It filled shard 0, then at once shard 1, and took shard 1's history for the newer. They were a few tenths of a second apart. But each shard counts age in its log's time,
which stands still while it has no leader, and gains at most 200 ms for a tick. If shard 0 loses time just after it is filled, some of its steps count as the newer. The two then share the budget, and the node that holds only shard 1 keeps little.

**Provoked** by withholding shard 0's ticks from the end of its filling, as an election does. The failed runs' logs are gone, but one had shown a change of shard 0's leader at that moment.

| Time lost | Old test fails | Shard 1 keeps in those runs | New test fails |
|---|---|---|---|
| None | 0 of 4 | | 0 of 12 |
| 0.3 s | 2 of 4 | **887 and 888 kB** | 0 of 4 |
| 0.6 s | 2 of 4 | 231 and 668 kB | 0 of 4 |
| 1 s | 4 of 4 | 230 to 889 kB | 0 of 4 |
| 2 s | Not run | | 0 of 4 |

The old test ran only its first phase. The new one ran whole, 28 at once on three cores. [An earlier try](../decisions/tests-that-failed-by-chance.md) at 0.3 s had shown nothing. It shows only in some runs, and only for time that is lost after the filling.

**Nothing that fitted was deleted.** In all those runs the nodes with both shards kept at least 1,335 kB. Expiry starts at 1,534 kB and a step is 218 kB, so one more step would not have fitted. Only the order changed, among steps less than a second apart.

| Option | Outcome |
|---|---|
| Fill shard 1 once shard 0's own log has aged 3 s | Chosen. Every bound stays, and each shard still gets its events in one burst. It adds about 7 s to a parallel test of 39 s. Shard 0 would have to lose about 3 s more than shard 1 to fail it. |
| Bound only the nodes that hold both | No. That would pass if the newer shard expired first. |
| Order steps by the cluster's time | Not built. Marks would need a second time, in checkpoints too, to reorder only what lies within an outage's length. |

The second phase took 30 s, as long as `RelayPatience`, though all four towers had left by then. That was [traced later](../decisions/steady-ci.md#four-tests-that-waited-30-s-of-their-60).
