# The crash never happens, and nothing says so

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** A scheduled lab crash falls in a pause. The crash never happens, and nothing says so.

**Cause,** from reading. `Trial.At` drops it.

**Left to try.** Deliver it, or count it as undelivered.

**Test.** `TestACrashInAPauseIsPlanned` in `internal/lab/experiment`.
