# A violation at a member's return depended on when its pair ran

**Found** while [restarts in a group](restarts-in-a-group.md) were mended.

**How it shows.** A pattern's member closes with a late frame, and returns in a clashing state. Its next event reports a gap or a step, or is a late last one.
If the pair ran between the close and the return, the violation is proven. Otherwise that time is only `uncertain`, or has no verdict if the next event has the same reading.

**Cause.** The pair is still in the late close's skew window at the return, so it puts the match off to the next good cell. `pair.step` then drops it, since that cell is in doubt too.

**A wrong guess** was that large groups differ from plain pairs. They agreed in all of 768 stories. Only the judge's pace matters.

**Fix.** A window that only the departed run's clock holds open now ends before the return (`endWindowWithRun`), as it does for a new pair. The return is then matched like any opening.
A dispute, measured skew that lasts, or a return within the rule's reach of the close keeps the window. It costs nothing.

**Test.** `TestAReturnAfterALateCloseIsJudgedWheneverThePairRuns`.
