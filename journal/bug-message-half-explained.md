# A clock that was far out explained away its partner's skew (open in part)

**Found by** a reading of the oracle's `clocks` 300329, though [that day itself is judged rightly](oracle-weather.md#seeds-that-fail).

**How it showed.** On real processes b was 20 ms slow, and a was stepped 400 ms ahead for a second. Its one message to b was 420 ms early.
Once a had stepped back, 10 of 10 pairs of states that never met were `proven`, and 10 of 10 true violations `clear`. All are now `uncertain`, and with b right all are decided.

**Cause.** A clock [explained a message by moving half of its lead](bug-dispute-ends-unmoved.md). That allows for rough evidence, but half of a large lead is many epsilons.

**Fix.** A reported step is exact. If such steps leave over epsilon of the lead, the doubt goes on for what is left (`track/remainder.go`). Bounds explain a message only if they allow for all but epsilon of it.

**Test.** `TestAClockExplainsNoMoreOfAMessageThanItsError`.

**Cost.** An unmeasured clock that is stepped most of the way back, and slewed the rest, stays in doubt until its next message to that partner. Each kept step takes a byte more in a checkpoint.

## Still open

Half is still enough where only arrivals or coarse bounds size the move. And a sender that is over 1 s ahead, with no reported step that put it there, explains its messages at once.
`TestAClockThatBeganSecondsAheadExplainsNoMoreOfAMessageThanItsStep` shows that, as an expected failure.

Two fixes were built and dropped. Each left good clocks in doubt until a further message passed between them, which may be never.

| Attempt | How it failed |
|---|---|
| A sender that is over 1 s ahead explains a message at once only if its arrivals show all but epsilon of the lead. | The test passed. But any delay over epsilon hides that much. A clock on a path of 20 ms that stood still until it was right stayed in doubt. |
| An unreported jump counts as exact, at the size that arrivals give it. | A clock that jumped right stayed in doubt if its frames became 10 ms quicker then. It leaves the events of one that is still 10 ms ahead. |

## Both clocks are set right (open)

An independent test of the fix found this regression on real processes. Unmeasured a began 60 ms fast, and finely measured b 400 ms slow. After one message from a to b, reported steps set both right.
16 of 16 true violations stayed `uncertain`, which were `proven` before the fix. So they did if a began 400 ms fast, and b slewed 40 ms. The fix stays, since false proofs are worse.

**Likely cause.** Bounds that allow for only most of the lead now leave a dispute open. Neither end of it counts as bad, so no step ends it. And the remainder counts no move but a reported step.

**Test.** `TestAMessageIsExplainedWhenBothClocksAreSetRight`, as an expected failure.

**A failed attempt.** Any end whose bounds put it out was made to count as bad (`badEnd.note`). Both cases then passed. But such an end explains a message by moving half of its lead.
A clock that slewed 40 ms right cleared a partner that was still 15 ms out, as `TestAClockExplainsNoMoreOfAMessageThanItsError` showed. The remainder would have to count finely measured moves too, which was not built.
