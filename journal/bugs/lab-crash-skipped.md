# A crash in a pause never happened, and nothing said so

**Found by** a tester, at 29ccf4dc.

**How it showed.** A scheduled lab crash falls in a pause. The crash never happens, and nothing says so.

**Cause.** `Trial.At` drops it.

**Fix.** It counts as planned and undelivered, and the answer lists all undelivered faults. Delivering it would have changed which outages a seed gives.

**Test.** `TestACrashInAPauseIsPlanned` in `internal/lab/experiment`.

**Cost.** None.
