# A step that undid a drift left lasting doubt on a slow path

**Found by** an independent test's random clock and path faults, on real nodes.

**How it showed.** An SDK process was 30 ms from the nodes, on a path whose slow direction had changed. Its clock drifted 12 ms slow, and was stepped right. Its predicates stayed `uncertain` for good.

**Cause.** The belief kept the narrowest range for as long as later ones overlapped it. So the bounds showed the drift and the belief did not, and the step counted as a fault and not as its correction.
The clock's usual place, from the old path, could not excuse it.

**Fix.** A measurement of the usual width that puts the clock over half of epsilon out replaces the belief.

**Test.** `TestAStepThatUndoesADriftEndsDoubtOnAPathThatHasTurnedRound`. On the saved events of the run, the doubt now ends at the step.
