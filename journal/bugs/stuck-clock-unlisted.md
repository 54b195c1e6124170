# Status showed nothing while a stuck clock held verdicts back

**Found by** an independent test of the clocks and of status.

**How it showed.** A plain sender's clock froze, and it went on sending. Its pair got no verdict for 17 s, and `status` listed nothing as violated, uncertain or waiting.

**Cause.** A predicate waits for a later label, but a wait was measured from the process's last event. One that sent was never waited for.

**Fix.** Each track notes when its labels last moved by 1 ms. A process that has sent for 2 s since is listed as waited for from then, with `clock_stuck`, so `watch` warns and the waiting alert fires.
After 5 s its violations count as last known. While it sends it is not admitted first under overload, as a silent one is.

**Test.** `TestAProcessThatSendsOnAStuckClockIsReportedAsWaitedFor`. A clock that is only slow is not listed.
