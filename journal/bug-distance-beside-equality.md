# An equality turned off the index of a distance

**Found by** a tester, at 29ccf4dc. Under `math.abs(a.ch - b.ch) <= 2 && a.role == b.role`, one burst of 24 members made a violation over 60 s late.

**Cause.** States were classed by band only if the rule had no equality. Two roles gave two classes, so half of all near intervals were evaluated.

**Fix.** The class is the hash of the equal fields plus the band's number, so the bands of one key stay neighbours. Integers are banded exactly up to 2^62, or a distance between timestamps would lose the equality's index.
The frozen judges share this package, and keep the old classes.

**Tests.** `TestADistanceBesideAnEqualityStillSparesTheWork`, and `TestBandsBesideAnEqualityPartOnlyStatesThatCannotMatch` against CEL.

**Cost.** Beside an equality too, a state whose number is missing, or is not of the bound's type, now meets every other state. It used to meet only those of its key.

**Option not taken.** Banding ints and doubles alike would avoid that. It would call time `clear` in which the condition cannot be evaluated.

**Still open.** That cost is a new way to be late, for a rule that was not. The fix stays, since the old fault had no way round it, and this one ends with `3.0` for `3`.
`TestABoundOfAnotherTypeLeavesTheEqualitysIndex` is expected to fail. A cure needs a class that meets all the bands of one key.
