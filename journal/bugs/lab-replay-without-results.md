# `lab replay` exited 0 with no results compared

**Found by** a tester, at 29ccf4dc.

**How it showed.** An interrupted `sim` run is replayed. `lab replay` exits 0 with no results compared.

**Cause.** `labReplayCommand.Run` requires only the schedule.

**Fix.** It exits 2 if any file that should repeat has no original.

**Test.** `TestAReplayWithNoResultsFails` in `internal/lab/experiment`.

**Cost.** None.
