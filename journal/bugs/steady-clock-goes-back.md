# A steady clock that went back stopped `poll` and Python for good

Users of other systems report that `CLOCK_MONOTONIC_RAW` goes back in some kernels, and between cores. A tester set a sender's back by 2 s. `poll` exited, and Python raised from every later call. For Python one reading that was 60 µs early was enough. The Go SDK rode out 2 s, but its retries are timed by that clock, so they would wait for as long as the step.

**Cause.** A node refuses readings that are out of order as `bad_input`. Both clients sent theirs unchecked, and take that code as final.

**Fix.** Each program reads that clock in one place, which now rises at every reading (`ratchet` in Go, `Ratchet` in Python). The clock then seems to have stopped for a moment, and the bounds already allow for that. It is a change in the clients, so it works with older nodes too. Nodes read their own clocks through it as well.

| Option | Why not |
|---|---|
| The node takes such a request as unmeasured | Events from before the step would still be compared with replies from after it, in later requests. |
| Hold at the greatest reading | After a step of an hour, every timer on that clock stands for an hour. |
| Skip every dip | Two cores that differ by 60 µs would add that at each change of core. A fast steady clock gives false bounds. |
| Allow equal readings | An event that was just before a reply would pass for one after it, and get too high a floor. |

So a dip of up to 10 ms is waited out, at 1 ns a reading, and a larger one is skipped. If a larger one is undone, that is a leap forward, which nodes notice as for any clock that breaks `max_drift`.

**Tests.** `TestAClockThatGoesBackNeverSeemsToAndSoonRunsOn`, `TestCoresThatDisagreeDoNotSpeedTheClockUp`, and Python's `RatchetTest`.

**Cost.** `BenchmarkNow`, three runs each on a shared machine whose system calls are slow: 385–390 ns became 389–410 ns on one core. With four cores doing nothing else, 94–96 ns a reading became 130–133 ns, since they share one word.
