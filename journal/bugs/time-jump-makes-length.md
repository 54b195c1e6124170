# A jump of the cluster's time counted as time in violation

**Found by** a tester, at 29ccf4dc.

**How it showed.** Nodes that were an hour slow were set right during a clash of 8 s. The report gave at least 3,608 s, and `for: 30m` was violated.

**Cause.** Lengths are taken from labels, in the judge and in each reader, and nothing marked the jump.

**Fix.** A measured clock that falls over 1 s against the cluster's time counts as having stepped, even if its references show no move. The hour is then a skew window, which every reader already leaves out.

**Test.** `TestAJumpOfTheClustersTimeIsNoTimeInViolation`.

**Cost.** A violation that stands across the jump is reported again, and a stretch begins anew.
