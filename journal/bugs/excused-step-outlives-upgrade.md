# A step that the fourth release excused stayed excused

**Found by** a tester of the clock fixes, at f33474c2.

**How it showed.** A sender that lagged by 2 s stepped 1.5 s ahead under 29ccf4dc. After the upgrade, new states 500 ms apart were proven, and true overlaps were `clear`.

**Cause.** The old memo had no trace of the step, so [the fix](reported-step-excused.md) never saw it.

**Fix.** A track lists its steps. The first chunk after an old one takes in their sum for the incarnation, and proofs allow for it.
If it is between 1 s and an hour, and the clock has never had bounds, the doubt begins again. Allowing only in proofs left the false `clear`.

**Test.** `TestAStepThatTheFourthReleaseExcusedIsInDoubtAgain`.

**Cost.** Old memos do not say whether arrivals were back where they had been, so a clock that such a step rightly mended is `uncertain` too, until it is measured or gives an `offset`.
The chunk that is open at the upgrade, about 8 s at most, is judged as before, since checkpoints rest on its labels.
