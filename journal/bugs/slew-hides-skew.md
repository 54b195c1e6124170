# Fixed: a violation was reported where bounds showed skew

**Found by** [a second reader](../measurements/tests-changed-at-the-switch.md). The seed that shows it had been taken out of `TestASlewHidesNoSkewOrViolationOfMeasuredClocks` when that moved to the new judge.

**How it showed.** Two members' bounds showed that they were over epsilon apart, yet an `all` rule got a `proven` violation in that time. It was true, but P5 asks for `uncertain`.
In 100 weathers of each climate there were two more: a count's proof (`WrongCount/measured`, seed 93), and a `possible` beside an offset (`WrongVerdict/clocks`, seed 36).

**A wrong guess** gave it its name: that in a slew the judge also wants the clocks' estimates to differ. Only one of the three has a slew.

**Cause.** In all three the violation lasted 1 ns, and cited the last event before a close or a crash. A clock counted up to that event's label, and not at it.
So skew ended just as the event's state began. The kernel of pairs had a special case for this, and that of counts had none.

**Fix.** An incarnation's clock covers its last instant, in `View.Covers`. The special case is gone.

**Tests.** `TestAStateOfAnIncarnationsLastInstantIsNotReportedUnderSkew` has the three stories. The scenario "A skewed clock is doubted at its last event too" had been blessed with the proof, against its own title, and now has none.
