# A count's witness was reported again after a stall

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

## The rest of the fix

The time after the `gap` needs a verdict, and only `violated` is true. So that verdict stays, and is marked as an extension (`verdict.Resumed`).
Readers already took a verdict under the rule's own name for the predicate's state. One line of `past.Window` now hides only late extensions, so `watch` and alerts see this one. Totals, reports and metrics count its time, and no violation.
A stretch is left alone, since uncertain time starts a new one. So is a witness that outlasts a skew window or a change of members.

The oracle no longer excuses the repeat, and the stories against true time now fail on any witness that comes twice with no mark. That found two more ways, and a record from outside a third:

- Another witness takes over during the silence, so there is no `gap`, and the first comes back when that one ends. So seams are no longer dropped with their time, but only past 64.
- A late witness is cut short by a second silent member (seed 271).
- Another witness stands when the member is back, and the member's takes over only later. The late pass then finds it in its own time (seed 289, once the check covered late verdicts too).

**A wrong guess** was that a `skew` span before the verdict marks a skew window. A count gives that reason whenever any member's clock is bad, also where a silence ended the witness.

**Tests.** `TestAWitnessThatOutlastsASilenceIsReportedOnce`, `TestAWitnessThatAnotherRelievedInASilenceIsReportedOnce`, `TestVerdictsAgreeWithTrueTime` (3,000 seeds).

## A repeat behind a relay

A tester once saw two alike verdicts under `all/via/relay8`, with one date. Its record was not kept, so this is the likely cause and not a proven one.
Several candidates of one moment may come to the same witness. Once their relay had come, each was compared only with the one before, so in the order A, B, A the first came twice.
Random stories on true clocks never showed it, not even with that comparison taken out: two candidates of one moment wait only if a message seems to run backwards. With clocks 2 ms apart, seed 185 showed it.
The last 32 are now compared, and 3,000 seeds of `TestAWitnessThatWaitedForARelayIsReportedOnce` pass.

## Two more, from fresh seeds

Each counted one true witness twice. Neither lost a violation or gave a false proof.

**A member is its own relay** (`TestLateRelaysLoseNothing`, wide, seed 900386). p1 sends a message and falls silent, and p0, whose clock is behind, hears it and then matches. Only p1's next event can show that its interval was still open, so the witness is held under `RULE/via/p1`.
When that event came, the held witness was published with its true date. But it still stood, so the main pass also found it at the start of its next window, 0.9 ms later, with no mark. The checker's first word was "wrong from", and its second "repeated".
The held verdicts of a run come last, so no seam existed yet. They now become seams first, and the other verdict is `Resumed`. The oracle lets such a verdict begin where the doubt ends, if a late one with the same intervals covers the time before: "A witness that still stands when its member is back has one more verdict under the rule's own name" (the judge's README).
That was not enough for seed 7401115, where the held verdict is `possible` and the main pass then has a proof. So a held witness's seam now stands for a proven one too.
By the code, a held witness that is put off to a later run than the main pass's would still count twice. No seed has shown that.

**A proof comes after its wait** (`TestLateMembersLoseNothing`, offsets, seed 910016). A count's witness was `possible`, since the message that proves it was not saved in time. A later search for a proof found the same intervals, and published them again as `proven`. The README says that it "stays so even if a later event proves or refutes it", so a count or sum now drops that find.
**A wrong guess** was that a plain `all` rule should too. The story `members/all` failed: after a leaving, the rest are `possible` first and `proven` once the leaver is out of reach, on purpose.

**Tests.** `TestAWitnessThatWaitedForItsOwnMemberCountsOnce`, `TestALateProofRepeatsNoWitness`. Both failed before, and the first also needs the oracle's change.
