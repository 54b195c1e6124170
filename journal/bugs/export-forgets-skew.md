# An export by time forgot earlier skew

**Found by** a tester, at 29ccf4dc.

**How it showed.** A clock reported a step of −200 ms. `check` on an export from a later time exited 0, with ten true overlaps `clear`.

**Cause.** The export had nothing of the evidence before its first events. By the same cause it forgot early messages.

**Fix.** A process's first event has `doubt`, with the steps and early messages that still stand, and `check` begins from it.
Exporting the chunk's memo, as a backtest reads it, would be exact only at a chunk's start, and would have `check` trust internal state from any file.

**Test.** `TestAnExportByTimeKeepsEarlierEvidenceOfSkew`.

**Cost.** `check` knows less than the cluster of where the clocks stood, so its doubt may last longer. Older releases refuse the new field.
