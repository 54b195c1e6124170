# Repeated lines hid the end of a file

A tester gave `send` files with every line twice, which ended at the present, from a clock that was 300 ms slow. Three of eight got false proofs, and all eight at 29ccf4dc.
A true history with some repeats lost most of its proofs instead.

**Cause.** `send` put the `sequel` on each process's last line in a request. If that was a repeat, the node dropped both. The request then looked like a whole, old file, or like another file than the one before.

**Fix.** A line that a repeat follows gets its sequel too. `TestRepeatedLinesHideNoFilesEnd` shows it.

To mark only the last new line, or to keep the sequel as the node [joins runs](repeated-lines-slow.md), would fail where it does not join them, as at a repeat of an expired event or of an earlier incarnation.

**Cost.** 29 bytes for each run of repeats. Another HTTP sender that sets `sequel` must likewise put it on a line that is new.
