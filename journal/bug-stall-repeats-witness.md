# Open: a count's witness is reported again after a stall

**Found by** a tester. After a stall of 7.5 s, 10 of 129 witnesses came two or three times. The promises allow a repeat "perhaps after a slow return from silence", but here each copy has another date.

**How it shows.** b holds from 1,000 ms, and the count goes on without c. When c returns with a state from 3,500 to 5,000, the count has got to 4,000.
The same two intervals are then reported at 4,000 under the rule's name, and at 3,500 under `RULE/via/c/N`. Both are true, but totals count two.

**Cause,** by the verdicts and not traced: the main pass and the late pass each report their side of the point at which the member was taken back.

**Test.** `TestAWitnessOfALateMemberIsReportedOnce`. No fix was tried.
