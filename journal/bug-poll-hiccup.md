# Rare slow answers kept `poll` from proving a rule with `for`

A tester delayed one in 25 of a member's answers by 300 ms. A rule with `for: 10s` was never violated in 45 s. [The fix of false proofs](bug-poll-slow-answer.md) had made each such answer a gap, which starts a new stretch.

**Fix.** If a member that was prompt has not answered within half of `--every`, it is asked once more. A second answer that comes first and shows no change stands for the poll, so the time is truly watched.
A member that is always slow gets no second request. `TestASecondRequestCoversOneSlowAnswer` shows it.

To forgive one slow answer would bring the false proof back, which needed only one.

**What remains is a limit.** Let every request be held up, so that two answers span more than twice `--every`. In one run the state lasts. In another it changes just after the first answer is made, and returns just before the second is.
The poller sees the same, and the second run has no violation of `for`. So that time is a gap, and alerts as `uncertain`.
