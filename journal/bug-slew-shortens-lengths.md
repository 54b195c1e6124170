# Open: reported lengths are short while the cluster's time runs slow

**Found by** a tester, at 29ccf4dc.

**How it shows.** Nodes that were 10 s fast are set right, so the cluster's time loses one part in twelve. A clash of 8 s is then reported as 7.23 to 7.43 s.

**Cause.** A report measures each violation between two labels, and nothing that is saved with a verdict says that their time ran slow. `for` is timed by the references.

**Why it is open.** No fix was tried. [A jump](bug-time-jump-makes-length.md) is made a skew window, but a slew can last hours, and that would hide all their violations.
Verdicts would have to carry the slew, and the totals of each minute to exceed a minute. Both are stored formats.

**Test.** `TestAViolationsBoundsHoldItsLengthWhileTheClustersTimeRunsSlow` is expected to fail.
