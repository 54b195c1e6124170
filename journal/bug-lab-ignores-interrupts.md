# The lab goes on until its current run or schedule ends

**Found by** a tester, at 29ccf4dc. It is open.

**How it showed.** A long `sim` run gets Ctrl-C or SIGTERM. The lab goes on until its current run or schedule ends.

**Cause,** from reading. `sim.Run` and `writeTrials` take no context. The test covers the second.

**Left to try.** Pass it to both, and let a second signal kill.

**Test.** `TestAnInterruptedRunStopsWriting` in `internal/lab/experiment`.
