# A stuck mode won on recovery, with 0 ms

**Found by** a tester, at 29ccf4dc.

**How it showed.** One lab mode never converges. The stuck mode may win on recovery, with 0 ms.

**Cause.** `history.recoveries` counts a harmless fault as an uncensored 0.

**Fix.** A harmless fault that no legitimate state follows is censored, and a mode with a run that never converged is ahead on nothing. The censored time stays 0. Charging it the rest of the run would make the other mode win a figure that it loses in a longer run.

**Test.** `TestAStuckModeIsNeverAhead` in `internal/lab/experiment`. `TestALeadInLikelyViolationsIsNotEnough` in `internal/lab/measure` has each reason for no winner.

**Cost.** Such a mode no longer wins on time in violation either.
