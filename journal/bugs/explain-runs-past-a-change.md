# Ended: `explain` lets a late violation outlast its pair

Found at bc6d8532. 29ccf4dc has it too.

**How it shows.** A pair clashes for 12 s, and its edge leaves the topology after 6. One member is sealed, and resends. `explain` says that the late violation ended after 12 s. The report, and a verdict that came in time, give 6.

**Cause, by reading.** Older rules are kept without their names, so `stopWithRule` learns that a pair was dropped only from its last span. No span follows a late verdict.

**Test.** `TestALateViolationEndsWithTheEdgeOfItsPair`. No fix was tried. It needs the judge to say where a late violation stops being watched.

**How it ended.** The judge need say nothing new. The pair's own last span is in the log, but before the late verdict, and `explain` read only on from the cursor. It now reads the pair's verdicts by time. `TestALateViolationIsExplainedOnlyUpToTheRemovalOfItsEdge` failed before that with 12 s.
