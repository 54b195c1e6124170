# Open: a count can be clear before a step, or among restarts

[Fresh seeds](bug-count-edges-misdated.md#fresh-seeds) of the oracle's tests of counts found these, each in one story of 60,000. They were read, and no fix was tried.

- **Before a step.** One member matches and is then quiet. Another hears of that, matches too, and later steps its clock. The first one's next event has heard from the stepped clock. The 5.7 ms from the second one's start until the skew window are `clear`, though both matched.
  The likely cause is that `cite.continues` closes the quiet member's interval at its opening, which the message puts before the other's start. The sweep still has it in force, and so sees no doubt.
- **Among restarts.** All three members of a pattern with a `size` close and start again within epsilon, and one then closes for 14 ms. A sum is `clear` for that time, though a member is missing. The cause was not traced.

`TestACountIsNotClearBeforeAStepOrAmongRestarts` is expected to fail.

## Other finds of those seeds

- Eighteen have a violation in a `clear` span, in worlds whose members close and return, and only where the delivery holds frames back for seconds. Two of that kind were read. In each a member of a pattern returned late, and its violation followed under `RULE/via/MEMBER`. That looks like the [stated limit](../docs/verdicts.md#counts), which the oracle does not always excuse. Seed 6000000 of `ends-churn` is one.
- Seed 6000307 of `change-midway` has needless `skew`. It was not read.
