# Partly fixed: a count's witness is reported again after a stall

**Found by** a tester. After a stall of 7.5 s, 10 of 129 witnesses came two or three times. The promises allow a repeat "perhaps after a slow return from silence", but here each copy has another date.

**How it shows.** b holds from 1,000 ms, and the count goes on without c. When c returns with a state from 3,500 to 5,000, the count has got to 4,000.
The same two intervals are then reported at 4,000 under the rule's name, and at 3,500 under `RULE/via/c/N`. Both are true, but totals count two.

**Cause,** by the verdicts and not traced: the main pass and the late pass each report their side of the point at which the member was taken back.

**Test.** `TestAWitnessOfALateMemberIsReportedOnce`.

| Option | Outcome |
|---|---|
| The main pass leaves the witness to the late one | Not built. The rule's own name would stay `uncertain` while the violation stands. |
| The late pass drops it | Not built. The time from 3,500 to 4,000 would stay a `gap`. |
| The late pass predicts what the main one will report | Not built. If that cites other members, a witness is never shown. |
| **The late verdict is an extension** | Chosen. Readers still had those, for the fifth release's verdicts: they count as time, and `watch` leaves them out. |

**Fix.** The rule remembers a hash of each published witness that adjoins a doubt or the end of a debt (`counts/seams.go`). A late verdict with the same intervals, and no better proof, extends that one.
This also ends the repeat of a witness that was reported before its member fell silent.

**What remains** is no extension, since it is under the rule's own name: a witness that still stands when its member is taken back is reported at the end of the `gap`, even if it was reported before or by a late pass.
A reader would otherwise keep `uncertain` as the predicate's state. A skew window does the same. The tester's script has 1 of 129 witnesses twice, of that kind, where it had 10.

**A second reader put the row back.** The contract says "A violation is reported once", and section 12 does not withdraw that. What remains has the symptom of the old row: the same two intervals, another date, and no mark of an extension.
`TestAWitnessThatOutlastsASilenceIsReportedOnce` is expected to fail. The oracle's `goesOn` excuses the same repeat after a late restart, and should go with the fix.

**Left to try.** Publish the verdict at the end of the `gap` as an extension too, and have readers take an extension under the rule's own name as the predicate's state. `watch` would have to show that the doubt has ended.
