# The lab ignored Ctrl-C until its current run or schedule ended

**Found by** a tester, at 29ccf4dc.

**How it showed.** A long `sim` run gets Ctrl-C or SIGTERM. The lab goes on until its current run or schedule ends.

**Cause.** `sim.Run` and `writeTrials` take no context.

**Fix.** The simulation, and the drawing of each schedule, run in a goroutine that an interrupt leaves behind. A context passed down would not get out of a user's program that loops. A half-written file is removed. SIGHUP is an interrupt too, except under `nohup`, so it no longer leaves the live cluster's folder.

**Test.** `TestAnInterruptedRunStopsWriting` in `internal/lab/experiment`. Also `TestAnInterruptLeavesAProgramThatNeverReturns` and `TestAHangupRemovesTheLiveCluster`.

**Cost.** None.
