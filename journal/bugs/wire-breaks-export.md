# A hand-made frame made the export unreadable

**Found by** a tester of the clients, at 70e4bbc4.

**How it showed.** A `step` or a stamp's `hlc` of -2^63 was saved through the SDK's port, and `check` refused the whole export.

**Cause.** Frames allow any 64 bits there, and JSON did not. An event's own `hlc` had the same fault above. A stamp's incarnation of 0 was missed at first, and found by running the tester's fuzzer again.

**Fix.** An event that has the cluster's `arrived` or `measured` may have any such value. Senders' own lines are checked as before. To refuse the frames would not mend what is saved, and to clamp the export would change what `check` judges.

**Test.** `TestOnlyAnExportMayHaveTheExtremesThatAFrameCanHold`.

**Cost.** None.
