# `check` passed a count whose file ended as it became violated

**Found by** an independent test of exports.

**How it showed.** In an export, one holder's last heartbeat came 0.3 s before another member took the lock. The cluster had proven that violation of `at_least: 2`. `check` exited 0, with no verdict for that time.

**Cause.** Streams may end up to a second apart without leaving a `gap`, unless a later state would match the last one of a stream that stopped. That was tested for pairs and plain `all` rules. Counts and sums were left to the judge, which goes on without a member only after 5 s.

**Fix.** One test serves all three, by weights. At first the gap was given only if the verdicts had stopped with the first stream. An independent test of that showed them going on to a second, idle one.

**Test.** `TestAShortTailThatMayCompleteACountIsUncertain`.
