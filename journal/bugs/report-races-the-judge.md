# A report could count clear time as proven violation

A tester asked for reports up to the present while pairs clashed for 10 ms in every 100 ms. One said at least 198 ms where 130 ms were true, and was right when asked again. On idle cores it was 1 report in 7,359. The outside checker once had 1,348 ms for a true 122.

**Cause.** `Machine.Apply` published an entry's verdicts after it had let go of the machine's lock. A reader that took the lock in between paired the detector's new frontiers with the old end of the verdict log. An open violation then ran on through that entry's clear time, and the entry's own violations were missing.

**Fix.** The verdicts are published before the lock is let go, so every reader under it sees one moment. The other way was to have the view remember frontiers as of the last publication. That copies them at each entry, and mends only one reader.

**Test.** `TestAReportRightAfterTheJudgeHasItsVerdicts` stops an entry at that point. Before the fix it failed at the first entry, with no violations for 23.

**Cost.** The lock is held for the checksum of one entry's verdicts, and for waking their readers. That was not measured. The applying goroutine does no more than before.
