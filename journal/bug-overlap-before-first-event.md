# A violation from before a name's first event gets no verdict

Open. Found by a tester of the fixes. Run 1 of a name reported 6 s to 10 s. Run 2, which was cut off, then saved 0 s to 12 s, with a clash at 2 s. No verdict covered the first 6 s.

**Cause.** `contestOverlap` begins its gap no sooner than the name's oldest kept event, so that [an unset clock](bug-overlapping-runs.md) does not put years in doubt.

**Left to try.** Begin no sooner than the partner or the rule began. A slow clock leaves the same evidence, but a gap is true of both.

`TestALateRunThatBeganBeforeItsNamesFirstEventGetsAVerdict` shows it.
