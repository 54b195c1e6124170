# An audit called a right verdict wrong

**Found by** a tester, at 29ccf4dc. `verify --audit` exited 1 on 6 of 18 restored backups, and on any violation that cited an interval which was still open.

**Cause.** It kept only closed intervals, since a benchmark's towers close their streams.

**Fix.** A stream's last interval lasts up to its newest event, and a violation that cites it must pass all four tests. One that is not reported is counted apart, since the monitor may be waiting for a proof.
`TestAViolationMayCiteIntervalsThatAreStillOpen` shows it. It costs nothing.
