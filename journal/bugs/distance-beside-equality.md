# An equality turned off the index of a distance

**Found by** a tester, at 29ccf4dc. Under `math.abs(a.ch - b.ch) <= 2 && a.role == b.role`, one burst of 24 members made a violation over 60 s late.

**Cause.** States were classed by band only if the rule had no equality. Two roles gave two classes, so half of all near intervals were evaluated.

**Fix.** The class is the hash of the equal fields plus the band, folded into 257 places, so the bands of one key stay together. Integers are banded exactly up to 2^62, or a distance between timestamps would not be.
Ints, doubles and states with no number each have a family of classes. Within one, only neighbours meet. Two families meet wherever the key may be the same, since that pair is an `error`.
The frozen judges share this package, and keep the old classes.

**The first fix made two bugs.**

- It banded only numbers of the bound's type, and let any other state meet all. So `<= 3` on doubles lost the equality's index too.
- A checkpoint holds the classes of a large group's intervals. After an upgrade, those no longer met the new ones, and a violation with a state from before was called `clear`. They are now classed again, or dropped and read back.

**Tests.** `TestADistanceBesideAnEqualityStillSparesTheWork`, `TestBothIndexesHoldWhateverTheFieldsType` and `TestIntervalsThatTheLastReleaseFiledStillMeetTheirPartners`.
`TestBandsBesideAnEqualityPartOnlyStatesThatCannotMatch` compares with CEL, and `TestIndexingNumbersOfSeveralTypesChangesNoVerdict` with a rule that has no index.

**Cost.** Where a field's type varies, a state also meets 3 to 6% of the other families' states at other keys, and busy pairs are joined without the screen.

**Option not taken.** Banding ints and doubles alike is simpler. It would call time `clear` in which the condition cannot be evaluated.
