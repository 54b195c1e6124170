# One slow answer made `poll` prove a violation that never happened

A tester found it at 29ccf4dc. Leadership went a, b, a while one of a's answers was 900 ms on its way. Each of five handovers gave a `proven` pair of leaders.

**Cause.** Two polls that agreed were joined across `--every` and two timeouts, so the blind time was 2.25 s however low `--every` was.

**Fix.** They are joined only if they span at most twice `--every`. That alone would leave a member that is always slow in a gap for good.

| For such a member | Why not, or why |
|---|---|
| Allow for its usual delay | The false proof stays, for just those members. |
| Overlap requests, one each `--every` | Each answer is still of an unknown instant, and a struggling server gets a queue. |
| A mark on the interval that forbids a proof | Every prover and the frames would change, and the blind time would still be `clear`. |
| **An interval of no length, whose `steady` readings take in the whole request** (chosen) | That is just what is known. Its clock bounds are as wide as the request, so any proof from them is true. |

Two slow members' instants would never be within epsilon of each other, so all are dated on whole seconds. Three polls must agree, or each clean handover would give a `possible` alarm.
A timeout is blind time [only beside an answer](poll-timeout-is-watched.md), or no rule with `for` could report a hung member.

This also ends the tester's other find, that a slow member's violation was held back for as long as it stood: the intervals are now closed.

**Cost.** A member slower than `--every` is never `clear`, and gives a violation each second in place of one. The docs now ask for `--every` below half the shortest state.

`TestSlowAnswersVouchOnlyForWhatTheySaw` compares with true time, and `TestASlowMembersViolationIsReportedAndWhatItHidesIsNotProven` runs the programs.
The older test missed it because its target's state never returned.
