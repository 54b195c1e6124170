# A small step made a later large one be forgotten

**Found by** an independent test of the clocks, on real processes and in the oracle's seed 70243. No release had it.

**How it showed.** A measured clock, 20 ms from its node, stepped by 0.1 ms and later by −15 ms. The doubt ended within a second, and 16 of 20 true violations were `clear`. Two steps the same way did it too.

**Cause.** Small steps count as undone once the range is back at a mark. That mark follows a change of path, and it took the large step for one.

**Fix.** The mark stays while a large step stands. If the small steps count by themselves it must still follow the path, so they are never undone at a place that lies further their way. `TestASmallStepExcusesNoLargeOne` shows both.
