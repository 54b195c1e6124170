# Fixed: a `for` of hours was reported over 10 s late

The manual admitted it, at 29ccf4dc. On measured clocks, a stretch under `for: 4h` was reported 15 s after those hours had passed. At 720 h it was 43 minutes.

**Cause.** The verdict [waited for its proof](../decisions/conditions-that-last.md), which must allow for `max_drift`, by default 3.6 s for each hour. The wait was chosen since `--alert-proven-only` would have ignored the only verdict.

**Fix.** The wait ends 8 s after the labels show the length, whatever drift and epsilon add. The stretch is then `possible`, and its proof [follows as a second verdict](bystanders-spoil-proof.md). A limit of 5 s would have been simpler, but would have cost `for: 90m` its single, proven verdict.

**Cost.** From about two hours on, a measured stretch gets both verdicts. It counts as two violations in reports, one of them proven.

`TestALongStretchIsReportedWithinTenSecondsOfItsLength` shows it, for pairs, `all` rules and counts.

`TestAProofIsAwaitedForAsLongAsClocksMayMistakeTheTime` demanded the same fault of a wide epsilon: under one of 10 s, no verdict until over 10 s after the length. It now demands the `possible` verdict, and then the proof.
