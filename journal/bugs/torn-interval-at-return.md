# A violation at a member's return got no verdict after two late closes

**Found by** a tester, at 1ab37122. 29ccf4dc has it too.

**How it showed.** A member closed with a late frame, and was back at once. Seconds later its partner returned in a clash, and the first one's state ended just before the label of that return. A message proved the overlap, yet only `clear` followed.

**Cause.** An interval that opened on a doubted clock is matched only if the pair's floor lies within it. A pair that starts, or resumes at a return, set that floor only for the interval in force, and not for one that had just closed.

**A wrong guess** was that the window's end clipped the floor past the interval. A trace showed the same floors in the control.

**Fix.** `floorAtStart` looks back over the intervals that closed within the rule's reach, 256 at most. That is its whole cost.

**Test.** `TestAReturnMeetsAnIntervalThatOpenedInDoubtAndHasJustClosed`.
