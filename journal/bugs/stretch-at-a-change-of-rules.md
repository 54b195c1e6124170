# Fixed: a change of rules gave a false proof, a false clear and a hole

`TestAGroupsVerdictsAgreeWithTrueTime` found them, in [code of 29ccf4dc](../decisions/groups-against-true-time.md).

| Fault | Cause and fix |
|---|---|
| A condition that held for 1 s was `proven` under `for: 4s`. | It began with a member's leaving, just before the rule changed. The new search knew of no leaving, and measured from the others' old intervals. It now counts no time before its own start. |
| The end of a long violation was `clear`. | The new version began in a doubt, and took that to begin there too. Its length is now unknown. |
| A count had no verdict for up to 5 s. | The new version left out the time before a late member began, as only the first may. |

The first showed as a mere `possible`, in 2 of 40,000 seeds. That it could be a proof was seen by reading. A changed `all` rule over a pattern now needs its whole `for` again. `count_members_test.go` has the first two.

A tester later saw that other proofs count time on the far side of a change. That is no fault: they count only states that satisfy their own version's condition, so it truly held that long. `TestAProofCountsTimeBeforeAChangeOnlyIfTheNewConditionHeldThen` shows it.
