# Open: a violation is reported where bounds show skew

**Found by** [a second reader](tests-changed-at-the-switch.md). The seed that shows it had been taken out of `TestASlewHidesNoSkewOrViolationOfMeasuredClocks` when that moved to the new judge.

**How it shows.** The cluster's time slews, and two members' bounds show that they are over epsilon apart. An `all` rule gets a `proven` violation in that time. It is true, but P5 asks for `uncertain`.

**Cause,** by its finder's reading: in a slew the judge also wants the clocks' estimates to differ. No fix was tried.

**It is wider than slews.** In 100 weathers of each climate, two more stories had a violation under shown skew, and neither was traced.
A count has a proof 24 ms after bounds showed it (`WrongCount/measured`, seed 93), and an `all` rule a `possible` beside a false offset (`WrongVerdict/clocks`, seed 36). The audit called neither proof false.

**Test.** `TestASlewLeavesNoProofWhereBoundsShowSkew`.
