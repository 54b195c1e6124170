# `lab replay` exits 0 with no results compared

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** An interrupted `sim` run is replayed. `lab replay` exits 0 with no results compared.

**Cause,** from reading. `labReplayCommand.Run` requires only the schedule.

**Left to try.** Require every repeatable file.

**Test.** `TestAReplayWithNoResultsFails` in `internal/lab/experiment`.
