# Open: a violation of good clocks is shown only as `skew`

**Found by** 5 of [40,000 plays of bad clocks](counts-on-the-new-judge.md#fresh-seeds). They demand that a count reports what its right clocks violate, [whatever the others do](bug-good-clock-blamed.md).

**How it shows.** Members whose clocks were always right violate a count for 50 to 400 ms, beside one whose clock is bad. That time is `uncertain`, and no violation stands in it.

**Cause.** Not traced. The five may have more than one.

**Test.** `TestABadClockHidesNoViolationOfTheGoodOnes` plays the five seeds. No fix was tried.
