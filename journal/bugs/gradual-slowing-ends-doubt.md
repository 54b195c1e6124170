# A path that slowed gradually cleared a skewed clock

**Found by** following a lead from an independent test of the clocks, in which a clock 8 ms fast flickered to `clear` on a busy machine.

**How it showed.** A clock was 7 ms fast and finely measured. Its path became 15 ms slower over 3 s. On real processes, 17 of 20 later violations lay in `clear` time.

**Cause.** Any range no wider than epsilon replaced the belief about a faulty clock, even one that had only widened. The last of those, 4.5 to 9.5 ms, no longer showed the skew, and was kept for good.

**Fix.** A wider range replaces the belief only if both its ends have moved (`belief.accountsFor`). All 20 are then `uncertain`.

**Test.** `TestAPathThatSlowsGraduallyEndsNoDoubt`.

## What that left open

A test of the fix showed the same for a skew of up to about 1.5 epsilons. A range no wider than half of epsilon always replaces the belief, and the last of those then counts by its ends.

**Tried:** keeping the narrower range of a clock that is over a quarter of epsilon out. On real processes that kept two clocks at ±0.7 epsilons in doubt, in 2 runs of 2.
But the test above still failed, and so did a skewed clock whose good partner's path slowed one way: 11 of 20 violations were `clear`. It was not landed.

## The second fix

**Cause.** Doubt was only ever a comparison of two beliefs. The last fine range of each, up to half of epsilon wide, counted by its near end unless all of it was far out. So up to half of epsilon of skew was forgotten.

**Fix.** The predicate [keeps the skew that it was shown](../decisions/skew-kept-with-the-predicate.md). And a clock's last fine range counts by its middle, as it did when it was new, which covers a rule that begins later.

**Test.** `TestSkewIsEndedOnlyByEvidenceAsStrong` and `TestARuleThatBeginsLaterFindsSkewThatWasShownBefore`, for pairs, `all` rules and large groups.
