# Open: a `for` of hours is reported over 10 s late

The manual admitted it, at 29ccf4dc. On measured clocks, a stretch under `for: 4h` is reported 15 s after those hours have passed. At 720 h it is 43 minutes.

**Cause.** The verdict [waits for its proof](conditions-that-last.md), which must allow for `max_drift`, by default 3.6 s for each hour.

**It is no limit.** The proof cannot come sooner, but `possible` would be true, and is due.

**Left to try.** The wait was chosen since `--alert-proven-only` would ignore the only verdict. A late proof now [follows as a second one](bug-bystanders-spoil-proof.md), so the first need not wait. Each such stretch would then count twice in reports. No fix was tried.

`TestALongStretchIsReportedWithinTenSecondsOfItsLength` is expected to fail.
