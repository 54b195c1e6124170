# Unsettled runs are `converged` on a lull

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** A lab fault outlasts the run, or `hold` is over half of it. Unsettled runs are `converged` on a lull.

**Cause,** from reading. `nextLegitimate` takes the end of a fault for the next fault, and asks only for `min(hold, at-start)`.

**Left to try.** Let only the start of a fault shorten a hold.

**Test.** `TestALastLullIsNoConvergence` in `internal/lab/experiment`.
