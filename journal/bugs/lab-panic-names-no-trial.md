# A panic in `Arbitrary` named no trial

**Found by** a tester, at 29ccf4dc.

**How it showed.** The error had the tower and the line, but not the trial.

**Cause.** `Arbitrary` is first called as the schedule is written, where only the outermost handler caught it.

**Fix.** Each trial's schedule is drawn under its own handler.

**Test.** `TestAProgramsErrorStopsTheRun` in `internal/lab/experiment`.
