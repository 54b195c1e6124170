# Measured senders that restart with only offsets are not judged, if the nodes' time is far off (open)

**Found by** an independent test of the fixes to clocks. The second release has it too.

**How it shows.** The nodes were an hour fast. Two measured senders restarted unmeasured, and gave true offsets. None of ten violations was reported. With no offsets all are, since
[the fix for such restarts](bug-restart-without-measurement.md).

By reading, `unmeasuredShift` drops the clock's last known place once an offset is given. No fix has been tried. `TestMeasuredClocksThatRestartWithTrueOffsetsAreJudged` is expected to fail.
