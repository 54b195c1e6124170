# A clock that was far out explained away its partner's skew (fixed)

**Found by** a reading of the oracle's `clocks` 300329, though [that day itself is judged rightly](../decisions/oracle-weather.md#seeds-that-fail).

**How it showed.** On real processes b was 20 ms slow, and a was stepped 400 ms ahead for a second. Its one message to b was 420 ms early.
Once a had stepped back, 10 of 10 pairs of states that never met were `proven`, and 10 of 10 true violations `clear`. All are now `uncertain`, and with b right all are decided.

**Cause.** A clock [explained a message by moving half of its lead](dispute-ends-unmoved.md). That allows for rough evidence, but half of a large lead is many epsilons.

**The first fix.** A reported step is exact. If such steps left over epsilon of the lead, the doubt went on for what was left. Bounds explain a message only if they allow for all but epsilon of it.

**Test.** `TestAClockExplainsNoMoreOfAMessageThanItsError`.

**Cost.** An unmeasured clock that is stepped most of the way back, and slewed the rest, stays in doubt until its next message to that partner. Each kept step takes a byte more in a checkpoint.

## What that left

Half was still enough where only arrivals or coarse bounds sized the move. And a sender that was over 1 s ahead, with no reported step that put it there, explained its messages at once.
`TestAClockThatBeganSecondsAheadExplainsNoMoreOfAMessageThanItsStep` showed that.

Two fixes were built and dropped. Each left good clocks in doubt until a further message passed between them, which may be never.

| Attempt | How it failed |
|---|---|
| A sender that is over 1 s ahead explains a message at once only if its arrivals show all but epsilon of the lead. | The test passed. But any delay over epsilon hides that much. A clock on a path of 20 ms that stood still until it was right stayed in doubt. |
| An unreported jump counts as exact, at the size that arrivals give it. | A clock that jumped right stayed in doubt if its frames became 10 ms quicker then. It leaves the events of one that is still 10 ms ahead. |

## Both clocks are set right

An independent test of the fix found this regression on real processes. Unmeasured a began 60 ms fast, and finely measured b 400 ms slow. After one message from a to b, reported steps set both right.
16 of 16 true violations stayed `uncertain`, which were `proven` before the fix. So they did if a began 400 ms fast, and b slewed 40 ms. The fix stays, since false proofs are worse.

**Likely cause.** Bounds that allow for only most of the lead now leave a dispute open. Neither end of it counts as bad, so no step ends it. And the remainder counts no move but a reported step.

**Test.** `TestAMessageIsExplainedWhenBothClocksAreSetRight`.

**A failed attempt.** Any end whose bounds put it out was made to count as bad (`badEnd.note`). Both cases then passed. But such an end explains a message by moving half of its lead.
A clock that slewed 40 ms right cleared a partner that was still 15 ms out, as `TestAClockExplainsNoMoreOfAMessageThanItsError` showed. The remainder would have to count finely measured moves too, which was not built.

## The fix: an exact account

Both faults had one cause. A dispute was ended by whichever single clock looked guilty, under five separate rules. It now keeps where both clocks stood (`track/account.go`), subtracts their moves from the lead, and ends when at most epsilon is left.

| What is known of a clock, then and now | Its move |
|---|---|
| Fine bounds or trusted offsets | The move of their middle |
| Coarse bounds that do not overlap | Its steps, kept between the moves of the range's two ends |
| Anything less | The median of its steps, of what arrivals or overlapping bounds show, and of the steps that had put it in doubt |

The median says that it takes two witnesses. Steps alone may only undo drift. Arrivals alone may be a change of delay. Steps that arrivals have once shown to be idle are written off, so a later delay cannot revive them.

| Attempt | What failed |
|---|---|
| Only reported steps and fine moves count | Four tests stayed `uncertain`: clocks that jumped back unreported, a late frame at the message, offsets that follow a slew, and `hour-long-step`. The last was no matter of evidence: the account was read only at the receiver's events, and the sender recovered between two of them. |
| Steps count whatever arrivals show | Steps that undid drift added up to the lead, and gave a false `clear`. |
| Start the account again after each step | Not built. Jitter would be rounded up at every step, and add up in the same way. |
| Offsets that confirm epsilon end nothing if a clock was bad | Oracle seeds `hedges` 47 and 51, and `feigns` 27 and 190. A leap that is not reported is sized only to within the wait for its frame, so violations depended on batching. Such offsets now end the doubt, unless both clocks' places at the message were known. |

A chain or a run of early messages is now accounted by its latest message. Before, the stamp was the latest's and the lead the first's.
A stamp that has its event's time but another HLC still shows skew, since [a relay with no room](../decisions/stamp-of-a-lost-relay.md) gives those.

**Cost.** The two dropped attempts above now stand, as safe answers. An unmeasured clock that is slewed right, or jumps right just as its path quickens by over epsilon, stays in doubt until its next message to that partner.
So does one that leaps and returns in a trace with no arrivals or offsets, where the time between two readings hides part of the step. A clock that is still that far out leaves the same events.
Chains are now also sought where coarse bounds already show skew. At first that took `BenchmarkTowers/skewed`, whose clocks are scattered by two epsilons, from 4.3 to 7.3 µs an interval.
A pair that bounds show to be skewed now seeks none while it has a dispute open. It takes 3.5 and 4.7 µs, against 3.7 and 3.8 before, on a busy machine. `tidewell` and `network` did not slow.

**Tests.** The two above, and `TestARoughMoveExplainsNoMoreOfAMessageThanItsSize`.

On three real nodes, a sender began 2 s fast, wrote once to its partner, and stepped right. With the partner 40 ms slow, the third release called the remaining 9 s `clear`, and they are now `uncertain`. With the partner right, both call them `clear`.

## An independent test

Three real nodes judged a pair rule and an `all` rule for each case. One early message passed, and the clocks were then stepped.

| Case | Plain HTTP, and Go without measurement | Measured Go and Python |
|---|---|---|
| The sender began 400 ms or 2 s fast | `clear` within 0.5 s of the step | Within 0.05 s of the step |
| It began 2 s fast, and its partner stays 40 ms slow | `uncertain`, where the third release was `clear` | `uncertain` |
| The receiver began 400 ms slow, or both were wrong | `uncertain`, as in the third release: a step forward that undoes nothing known begins a doubt of its own | Within 0.05 s of the step |

An unmeasured clock that was slewed right, or restarted right, stayed in doubt in both releases. The contract allows that, since it ends doubt only on a measurement, a step or a later message.

**Upgrades.** Thirteen disputes were open when the third release was stopped, on one shard, and again when it was killed on three, with their events expired.
In the second run a sender that began 400 ms fast stayed in doubt after it stepped right, directly and through a relay. The third release ended that doubt.
The conversion had thrown away the lead that arrivals had shown, and the events were no longer there to note it again. It now keeps that lead.
A receiver whose place was not kept explains nothing, since its steps may only undo drift. `TestADisputeThatIsOpenAtAnUpgradeEndsOnlyOnEvidence` failed in just those cases.

An upgrade [now reopens](old-dispute-stays-ended.md) a dispute that the third release had wrongly ended.
