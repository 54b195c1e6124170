# A later fault undid a convergence

**Found by** a tester, at 29ccf4dc.

**How it showed.** A lasting lab fault begins within `hold` of a convergence. The convergence is dropped, and the winner may flip.

**Cause.** `history.struck` knows only when faults end.

**Fix.** Faults tell when they strike, apart from when they end, and one test of a lull serves every figure and view. A clock step never strikes: the time that it hides from the monitor is taken from the true states. [The options](../decisions/lab-one-definition.md) include what failed.

**Test.** `TestALaterFaultLeavesAConvergence` in `internal/lab/experiment`. `TestNoLaterFaultChangesAConvergence` in `internal/lab/sim` tries every kind of fault on random scenarios.

**Cost.** A clock step past epsilon still widens the range, which may leave no winner.
