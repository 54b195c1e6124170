# A saved violation of an overlapping run stayed clear

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** In a rolling deploy, one run of a name was saved while the other's events were late. The late run had clashed with a partner for 2 s. Its events were saved, and that time was only `clear`. Python with a long `heartbeat` needed no fault for it.

**Cause.** A process has one timeline, so the late run's labels were raised to its predecessor's last. A contest began only when a loser of the name was heard, and reached back only to that raised label.

**Fix.** When an incarnation's first event is dated over epsilon before its predecessor's last, the time between them is contested. The judge sees that in the events, so it holds for every sender. Time that was decided is published again under `RULE/via/NAME/run/INCARNATION`, also for pairs that ended when the name itself left its group. `RULE/via/NAME` was used first, but an overlap can reach back past that name's earlier doubts, and the test of extreme input found its verdicts out of order.

To judge the late events would need two timelines for one name. To refuse them in the clients would lose them, and leave the time `clear`.

**Test.** `TestTimeThatTwoRunsOfANameBothReportIsAGap`. `TestAClockThatWentBackAcrossARestartIsInDoubtUntilItsFramesArePrompt` had demanded `clear` for such time. Its evidence is also that of a true clock on a slow link, beside the old run, so it now demands the gap.

**Cost.** A restart on an unmeasured clock that is behind gives a gap of that length. The violation is a `gap`, and is not reported as one.

**A fault of the fix,** found by its tester: a restart on a clock that was a day slow gave a day's gap, in a cluster that was 11 s old. The gap now begins no sooner than the name's oldest kept event.
One such event still puts all of that kept time in doubt. `TestARestartOnASlowClockDoubtsNoTimeBeforeTheNameBegan` shows it.
