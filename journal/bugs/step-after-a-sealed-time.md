# A step just after a sealed time hid a violation inside it

**Found by** the differential test of [a member's troubles](crashes-in-a-group.md), in the form that it took for the reference. A process was sealed, and returned with a violation from that time. Its partner's clock stepped just after the gap's end. The time was `gap` and then `skew`, and the violation was never reported.

**Cause.** `RULE/via/P` leaves a violation that outlasts the gap to the pair itself. But that resumed in a skew window, in which the violation ended.

**Fix.** An interval does not count as outlasting the gap if its next event begins such a window. `TestAViolationInASealedTimeIsReportedThoughAStepFollowsTheGap` shows it.

**Cost.** A violation that outlasts the window too is reported under both names.
