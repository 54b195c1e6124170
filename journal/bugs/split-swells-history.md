# A split swells a tight shard's history, and some of it expires

Fixed. A tester found it on real processes. Three nodes on 40 MiB volumes held 23 MiB of large violations, under a budget of 34. Growth to six nodes, with no fault, deleted up to a third of them.

**What is known.** About 0.4 s after the split, each half appends a tenth of its size to its history spool. That can take it past the point of expiry.
It happens only on tight volumes, with states of 6 KB or more and few events a process.

**Partly mended.** [Counting a leaving replica against its volume](stalled-move-stops-expiry.md) had made it worse, and now waits 5 s. The run above then lost violations 1 time in 8, as against 1 in 9 before that counting.
A move that takes longer, or a fuller history, still loses more often.

**Cause.** The writer was `Machine.renew`. It copied any chunk that had been open for eight marks, but not in a lone shard, so the first split turned it on for all slow processes at once. The test's history grew from 8.96 to 9.90 MB.

**Fix.** [Chunks end at marks](../decisions/history-that-fits.md#chunks-end-at-marks), and `renew` is only for a sender that returns from a pause.

**Test.** `TestASplitKeepsAHistoryOfLargeViolationsAtItsSize`. A first version had times in the past, eight processes and no heartbeats, and did not show it.
