# After a live crash the range lay far above the truth

**Found by** a tester, at 29ccf4dc.

**How it showed.** Live towers crash just after they settle. The range of convergence lies far above the truth.

**Cause.** The kill loses unsent reports, and `Observer.Take` keeps the last standing as proven through the gap.

**Fix.** A gap is unjudged, except for the time that the towers were truly down, when their edges stand as they truly did. Calling the whole gap unjudged would stretch the range of every recovery that overlaps a crash to the end of that crash.

**Test.** `TestALiveCrashKeepsTheTruthInRange` in `internal/lab/experiment`. `TestAChangeThatACrashLostStaysInRange` in `internal/lab/measure` does not depend on timing. The range held in all of 84 random live scenarios with a crash, a pause or a clock step.

**Cost.** The most time in violation now includes the time whose reports were lost.
