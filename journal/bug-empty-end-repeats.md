# Open: a pair that has ended repeats an empty verdict

**Found by** a tester, after an outage. One pair got three identical `uncertain` verdicts, of no length and with `ended`.

**How it shows.** a takes a channel three times and closes, with bounds far wider than epsilon. b takes that channel 80 ms later. The pair gets `skew` from 180 to 180, three times.

**Cause,** by reading: `spans.endAgain` publishes a last span for each match whose members were not there together by their dates, and does not compare it with the one before.

**Test.** `TestAPairThatHasEndedRepeatsNoVerdict`. No fix was tried.
