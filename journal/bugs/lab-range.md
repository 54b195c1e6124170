# The lab's range missed the truth

**Found by** an independent test of the lab, in 8 of 400 random scenarios.

**How it showed.** The most time in violation was given as 0, where the true clock showed 0.27%.

**Cause.** The range is moved outwards by the clock error of the edges that end a stretch of disorder. If the only conflict seemed to end before the run began, there
was no stretch, and so no margin. A conflict that seemed to begin just after the run was not recorded at all.

**Fix.** Conflicts on either side of the run count towards the margin, and are widened by it. The live engine stops reading once the run is covered, so it may still
miss one that follows.

**Test.** `TestAConflictJustOutsideTheRunWidensItsRange` in `internal/lab/measure`. **Cost.** The range's high end can be a margin higher.
