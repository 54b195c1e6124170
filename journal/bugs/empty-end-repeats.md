# Fixed: a pair that had ended repeated an empty verdict

**Found by** a tester, after an outage. One pair got three identical `uncertain` verdicts, of no length and with `ended`.

**How it showed.** a takes a channel three times and closes, with bounds far wider than epsilon. b takes that channel 80 ms later. The pair got `skew` from 180 to 180, three times.

**Cause.** `spans.endAgain` published a last span for each near miss whose members were not there together by their dates. All three have the date of b's state.

**Fix.** A line keeps the label of that span, and publishes no other there until another verdict has come between.

**Test.** `TestAPairThatHasEndedRepeatsNoVerdict`.
