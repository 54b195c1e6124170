# Rare slow answers kept `poll` from proving a rule with `for`

A tester delayed one in 25 of a member's answers by 300 ms. A rule with `for: 10s` was never violated in 45 s. [The fix of false proofs](poll-slow-answer.md) had made each such answer a gap, which starts a new stretch.

**This is as specified.** Between two answers that span more than twice `--every`, the state may have changed and returned. That time is a gap, and alerts as `uncertain`.
To forgive one slow answer would bring the false proof back, which needed only one.

**What failed.** A member that was suddenly slow was asked a second time, and a second answer that came first and showed no change stood for the poll.
Another tester got a false proof from that: the slow answer was the one that said "leader", and it was cancelled. A member is likeliest to be slow just as it changes.
Waiting for both answers would mend that, but still not help a member that usually takes over half of `--every`. So the second request is gone.
`TestASlowAnswerThatShowsAChangeIsHeeded` shows it.

That tester also [let one request hang](poll-timeout-is-watched.md) while the member led.
