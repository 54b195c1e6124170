# Unsettled runs were `converged` on a lull

**Found by** a tester, at 29ccf4dc.

**How it showed.** A lab fault outlasts the run, or `hold` is over half of it. Unsettled runs are `converged` on a lull.

**Cause.** `nextLegitimate` takes the end of a fault for the next fault, and asks only for `min(hold, at-start)`.

**Fix.** The end of a fault is no strike, except for a restart within the run. A last lull needs a whole `hold`. A network fault strikes only once it hits a message, and loss has its own random stream, so one that hits none changes nothing.

**Test.** `TestALastLullIsNoConvergence` in `internal/lab/experiment`. `TestAFaultThatChangesNothingChangesNoResult` in `internal/lab/sim` compares whole results.

**Cost.** A fault that ends just before the last `hold` may now be censored, which with many trials leaves no winner on recovery. `until` avoids that. Runs with loss or perturbations draw other message delays than before, from the same schedule.
