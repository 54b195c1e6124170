# Measured senders that restarted with only offsets were not judged, if the nodes' time was far off

**Found by** an independent test of the fixes to clocks. The second release has it too.

**How it showed.** The nodes were an hour fast. Two measured senders restarted unmeasured, and gave true offsets. None of ten violations was reported. With no offsets all were, since
[the fix for such restarts](restart-without-measurement.md).

**Cause.** An offset was set against a measurement only if the two came together. A first offset after the last measurement replaced the clock's place, so its labels fell by an hour, and were waited out.

**Fix.** `keepPlace` sets such an offset against that place too, if they are over 1 s apart and the frame's arrival is nearer to the place. A clock that was set right during the restart is believed at once.
A smaller fall is still waited out, since keeping the place would leave a clock that had been mended in doubt whenever its frames were slow.

**Tests.** `TestMeasuredClocksThatRestartWithTrueOffsetsAreJudged` and `TestAClockThatWasSetRightDuringARestartIsBelievedByItsOffsets`.

**Cost.** As for any measured process at nodes whose clocks are off, those offsets prove and refute nothing.
