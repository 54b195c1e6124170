# `check` proves less of a replay's trace than the run did

**Open.** Found by an independent test of the lab. No fix has been tried.

**How it shows.** With `bounds: 0s` and steps of the clocks, a trial has 22 proven violations, and its trace 7. The rest are `possible`.

**Cause,** guessed from reading. Frames that are read from a file say that more follow, and the simulator's do not.

**Test.** `TestCheckProvesAsMuchOfAReplaysTraceAsItsRunDid`.
