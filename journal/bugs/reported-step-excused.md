# Guesses ended the doubt of a reported step

**Found by** a tester, at 29ccf4dc.

**How it showed.** A sender that lagged by 2 s stepped 1.5 s ahead and said so. After 3 s, states 500 ms apart were `proven`, and true overlaps `clear`.
Of two distant clocks that were both 25 ms slow, one was set right, and their overlaps were `clear` after 0.1 s.

**Cause.** After a step of over 1 s, any steady lead within 1 s of nothing acquitted a clock. And any step from out to not out counted as a correction, however wide the range.

**Fix.** Arrivals excuse a reported step of under an hour only by returning to where they were. A step to the cluster's time is a correction only if the range is narrow, or the clock had left its usual place.
A path can still slow by just the size of a step, which the seeded test found in about one story in twelve. So a proof by epsilon must also hold with the clock as fast as its reported steps add up to.

**What failed.** Treating a large step as a small one, whose doubt is for good once it has shown, failed `TestAStepThatArrivalsExcuseExplainsNoMessage`. There a clock stands still for 1.2 s and is stepped right.

**Saved events keep their labels.** Both changes move labels, and a chunk is labelled again whenever it is read. A flag in its memo says which rules it began under.
Raising the memo's version would not do: copies between shards carry memos to nodes that are yet to be upgraded, and those ignore a flag but refuse a version.

**Tests.** `TestNoGuessEndsADoubt`, `TestSlowSendersProveOnlyWhatTrulyHappened`, `TestAChunkOfTheFourthReleaseKeepsItsLabels`.

**Cost.** An unmeasured clock that began slow and is stepped right leaves the events of a right one that lags and steps ahead. It stays `uncertain` until it is measured. So does a distant one, until its bounds can show the step.
One that undoes its drift by steps forward needs ever longer overlaps for a proof, until it restarts, is measured or gives an `offset`.
