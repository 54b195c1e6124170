# A returned member's folds went back in time

`TestExtremeInputNeitherStopsNorPartsReplicas` found it, with seeds 32 and 36 under churn, once other fixes had changed the order of work. Which of them did so was not traced.

**Cause.** A late predicate keeps its verdicts in order at the end of its turn. A fold that was published from outside a turn passed that by, so the next one could be dated before it.

**Fix.** `outOfTurn` puts a late predicate's verdicts in order too. Doing so only in `publish` mended one seed of the two.

**Cost.** A test of the predicate's type for each publication out of turn.
