# A measured sender that restarted as a plain one stalled

An independent test of the clocks ran nodes an hour fast, and restarted two measured senders without measurement. No verdict came after that.

The new incarnation's labels were its bare readings, an hour before the old ones, and were waited for. They are now corrected by the clock's last known place, unless the first
arrival shows that it has been set to the cluster's time. That place also stands for the clock against a partner that is still measured, and when its steps are forgotten.

Keeping the old correction regardless was the first idea. A clock that really was an hour out, and was set right during the restart, would then have stalled instead.

`TestAMeasuredClockThatRestartsUnmeasuredKeepsItsPlaceInTime` shows it. No cost is known.
