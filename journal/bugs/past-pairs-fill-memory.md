# Every pair that was ever violated stayed in memory

**Found** by an independent test of the system's limits, in the sixth release and the fifth. 4,000 workers shared a key for 100 ms in teams of ten, drawn anew each round.
Nodes passed a cap of 1,000 MB after 600,000 to 720,000 violations, all of them over, and again when they were restarted with no load. With the same teams each round, 1,980,000 violations took 388 MB.

**Cause.** Two things kept about 1 KB for each pair. The verdict log's table had a slot for each predicate and its incarnations until the last of its verdicts expired, which is a day by default.
The index by time kept each pair until a sweep once a minute, and that spared those of the current minute. Both were in each checkpoint. Restarts and new names filled the table in the same way, only more slowly.

**Fix.** The table has [generations](../decisions/generations-of-the-table.md). Once many of its slots are idle it is sealed to disk, and the index writes its totals and drops its idle predicates at the same tick.
The same script then ran all 1,980,000 violations with no node over 715 MB, on a busy machine.
A rolling upgrade from the sixth release in the middle of such a load, with a node killed later, left the same 540,000 violations on all three nodes, under the same cursors.

**Tests.** `TestCheckpointsDoNotGrowWithThePairsThatWereOnceViolated`: without the fix its checkpoints grow from 6 to 55 MB, and with it they stay under 18 MB. `TestALateViolationCountsOnceThoughPairsWereShed` covers the reports. `verdictlog/generation_test.go` has reads, restarts, previews and overruled judges across generations.

**A wrong guess.** That test's first form still grew with the fix. It moved the log's time by 2 s a round and the events' by 20 ms, so the pairs' violations were all still open.
