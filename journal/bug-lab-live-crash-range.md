# The range of convergence lies far above the truth

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** Live towers crash just after they settle. The range of convergence lies far above the truth.

**Cause,** from reading. The kill loses unsent reports, and `Observer.Take` keeps the last standing as proven through the gap.

**Left to try.** Count that gap as unjudged.

**Test.** `TestALiveCrashKeepsTheTruthInRange` in `internal/lab/experiment`.
