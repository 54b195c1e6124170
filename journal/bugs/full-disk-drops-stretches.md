# Fixed: a nearly full disk turns a backlog's stretches into a `gap`

Found by reading. The promises said that verdicts which do not fit are folded, "and hide nothing". But a rule with `for` never folds. At 17/16 of a shard's limit, a backlog's stretches that are over become a `gap`, so saved violations get no verdict. In the test that is 14 s of them.

**Why it is no limit.** A fold takes no more room than the `gap`, and says that the rule was violated.

**Test.** The two rules with `for` in `TestTheVerdictsOfABacklogStayUnderTheCeiling`, which took the `gap` for an answer before.

**Fix.** The new judge [folds](../decisions/expiry-on-the-new-judge.md#verdicts-that-do-not-fit) stretches that are over as it does other violations. It had no folds for want of room at all, and that test kept 758 MB under a ceiling of 24.
