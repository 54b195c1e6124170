# A violation came twice when a retired member returned

An independent test of the judge and a check of clients' records got the same two intervals twice under one name.

The old pair kept the end that the retirement had set, and judged the new incarnation up to there. A successor then matched the open intervals afresh.

A return now lifts that end, so a pair that still runs simply goes on. If its gap is already published, the late predicate leaves a violation that outlasts the gap to the new pair, as it does for a listed process. Gaps that touch are judged as one. `TestAReturnRepeatsNoViolation` shows both.

A violation inside such a gap may now wait up to 5 s for both processes to pass its end.
