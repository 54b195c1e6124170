# The convergence is dropped, and the winner may flip

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** A lasting lab fault begins within `hold` of a convergence. The convergence is dropped, and the winner may flip.

**Cause,** from reading. `history.struck` knows only when faults end.

**Left to try.** Record when they begin.

**Test.** `TestALaterFaultLeavesAConvergence` in `internal/lab/experiment`.
