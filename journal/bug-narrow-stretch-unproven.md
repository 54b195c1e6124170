# Open: a count's stretch is `possible`, though its bounds prove it

**Found by** porting the exact test of [narrow-proof-spoiled](bug-narrow-proof-spoiled.md) to the new judge. The old one proved these.

**How it shows.** Five members with bounds of different widths each hold once, for about the rule's `for` or half of it. In 16 of 500 such stories, every timing that the bounds allow makes the stretch long enough, and it is not `proven`. None is proven falsely.

**Cause,** probably: a stretch is proven by a chain of proven witnesses, and [one witness cannot both link up and have the narrowest clocks](counts-on-the-new-judge.md#under-for). The 16 were not traced.

**Test.** `TestANarrowStretchIsProvenOnlyIfEveryTimingMakesItLongEnoughAndMostlyThen`. It still fails outright on a false proof, or above 20 misses. No fix was tried.
