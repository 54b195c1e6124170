# Measured skew was forgotten when a path slowed by a millisecond

**Found by** a tester, at 29ccf4dc.

**How it showed.** A skew of 6.5 ms was reported, and was `clear` for good once the path had slowed to 2.8 ms each way.

**Cause.** A range replaced the one that had shown skew if it was about as narrow. Just over epsilon wide, it no longer counts by its middle, and so showed nothing.

**Fix.** Such a range ends the doubt only if its middle is within epsilon and its far end has come in.

**Test.** `TestNoGuessEndsADoubt`. No cost was seen.

## A new rule forgot it too

**Found by** upgrading a cluster of 29ccf4dc in which that skew had lapsed. 27 of 60 true overlaps stayed `clear`. With no upgrade, a renamed rule called 50 of 60 `clear`.

**Cause.** A predicate that begins later looks back at a clock's last *fine* measurement. A range of between a half and a whole epsilon shows skew too, but is not fine, and so is not dated.

**Fix.** A clock that is far from label time, and whose ranges were once that narrow, counts by the middle of its place (`skew.ShownNarrowly`). That needs no new state, so it also works on the fourth release's. Both runs now have 0 of 60.

**Test.** `TestALaterRuleKeepsSkewThatNoFineMeasurementShowed`. At first it had 7 ms of skew, and passed without the fix.

**Cost.** If such a clock's path slows unevenly, a new rule may doubt a pair that is just within epsilon.
