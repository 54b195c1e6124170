# Fixed: a violation from before a name's first event got no verdict

A tester of the fixes found it. Run 1 of a name reported 6 s to 10 s. Run 2, which was cut off, then saved 0 s to 12 s, with a clash at 2 s. No verdict covered the first 6 s.

**Cause.** `contestOverlap` began its gap no sooner than the name's oldest kept event, so that [an unset clock](overlapping-runs.md) would not put years in doubt.

**Fix.** Each predicate's gap begins no sooner than the oldest kept event of any of its processes. It is published even if the predicate has decided nothing yet, since that will never go back so far.

**Cost.** A restart on a slow clock leaves the same evidence, so its gap also reaches back to the partner's start.

`TestALateRunThatBeganBeforeItsNamesFirstEventGetsAVerdict` shows it for pairs, `all` rules and counts.
