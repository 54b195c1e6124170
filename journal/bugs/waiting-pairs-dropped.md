# Past 65,536 pairs that waited for a relay, saved violations were dropped

**Found by** an independent test at the system's limits, in the sixth release. The fifth had no such cap.

**How it showed.** A coordinator was away for 27 s while 40 towers made 100,000 pairs that only its messages could order. Once it was back, 34,460 of them were never reported.

**Cause.** Each second the judge gave up a rule's oldest waiting candidates, to bound its memory. It did so for the whole rule, so one busy relay also dropped the pairs of any other.

**Fix.** The cap is gone, and [the candidates are packed](../decisions/waiting-for-relays.md).

**The same mistake elsewhere.** A replaced version of a rule was dropped once none of its candidates lacked an event, though some had yet to be tried. It now stays until none is left.

**Test.** `TestAnyNumberOfCandidatesWaitForARelayInAFewBytesEach`. It replaces one that demanded the cap.
