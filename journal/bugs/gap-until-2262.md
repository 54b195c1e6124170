# An `all` rule called all time up to 2262 a gap

An independent test of the fixes to membership found it with a fuzzer. A rule listed a process that had not reported within `max_silence`, and a member of its pattern joined while the shard waited for copies.
When the listed process started, the rule published a gap up to the year 2262, and every later change of rules was dated then.

The wait for copies, which came with an earlier fix, says that nothing is known by the least possible time. `wide.horizons` took 10 s from that, and the result wrapped round.
The wait for unknown members could give the same value, and two other places took 1 ns from it. The horizon now has a floor far from the least time, before any of them use it.

`TestAWaitForCopiesMakesNoGapOfTheFuture` shows it. The fix costs nothing.
