# Fixed: a count blamed a good clock for a bad one's message

A tester's random search flagged 3 missed violations in 3,760 groups, and 29ccf4dc misses such ones too. In each, a member whose own offsets showed it to be wrong exchanged a message with a good one. The time was `skew`, though the good members made the count.

A count blames neither end of an early message if their clocks are known to be apart, since the clocks then show who is wrong. It asked that at both ends of the receiver's time between two events.

| Case | Cause | Now |
|---|---|---|
| The clock went wrong just before the message | They were not yet apart at the event before | A new message goes by the clocks at its receipt. |
| The clock was set right | They were no longer apart at the event that ends the dispute | It goes by the clocks just before that event. |
| The wrong one ended within a trace's last second | Its dispute stayed open, with no member left to blame | Its end accounts for the window. |

Several stepping clocks in one group were a wrong guess: one is enough. The first fix blamed nobody for the time before the message but kept its window, which put the whole group in doubt.

`TestAnEarlyMessageThatOneClockExplainsHidesNoViolationOfTheOther` shows it.

## A false violation, which 29ccf4dc did not have

A tester of this fix found that sizes were never compared. A reported step of 8 ms excused a message that was 307 ms early, so a clock that was 300 ms slow made a violation that never was. [The first excuse](bad-clock-blinds-count.md) brought that, and this fix widened it. A message is now explained only if the clocks' known difference accounts for its lead, to within epsilon. `TestASmallErrorOfOneClockExcusesNoLargeOneOfAnother` shows it.

That fix compared the lead with the clocks of each later moment. A sender that went 400 ms ahead only after its message so excused the slow receiver again, and the false proof came back.
The comparison now allows for what the clocks have moved since the message (`Dispute.AddsNothingAt`). See `TestAClockExplainsNoMoreOfAnEarlyMessageThanItWasWrongThen`.

A tester then showed that an `offset` which widened to 1 s either way still excused the message. That gave a false violation, and put a true one in `clear` time. Each of these forms took a clock that may be wrong as proof that the other is right. To go by the clocks at the message is not enough, since an offset that was wide before it does the same.

Both clocks then needed fine bounds of their own, no wider than half of epsilon, at the message and at the time in question. `TestAWideOffsetOfTheSenderAcquitsNoReceiver` and `TestAWideOffsetOfTheReceiverAcquitsNoSender` show it. To drop the excuse altogether was tried first, and lost violations that `TestAGroupsVerdictsAgreeWithTrueTime` requires.

## Coarse bounds, or none

That still blamed a good end whose own bounds were not fine: 122 of 2,000 seeds of `TestVerdictsOnBadClocksAgreeWithTrueTime` missed a violation. The ends are now weighed once, by what was certain at the message.

| At the message | Blamed |
|---|---|
| The least errors that bounds or arrivals show account for its lead | Neither, while their own evidence keeps them skewed |
| Otherwise, only one end is measured to within epsilon | The other |
| Otherwise | Both |

Between two coarsely measured clocks, the lead may exceed those errors by half of the narrower range, which hides that much anyway. It costs two bits for each dispute. See also `TestABadClockHidesNoViolationOfACoarselyMeasuredPartner`.

## The last row is a limit in part

c's message reaches a 300 ms early. Nothing measures either, and their frames take 300 ms or more. a and b hold at equal readings.

1. c is fast, perhaps since a step that it reported. a and b made a violation.
2. a is slow, and any such step set c right. They never met.

A fine `offset` of either end does not tell these apart, since the wrong clock would report the same.

**Second opinion.** That twin holds, but only while nothing ties a to b. If those two exchange messages both ways within 1 ms, they met whoever is wrong, and the count still gives only `skew`.

## On the new judge

It too left out the more suspect of two skewed members, and a drag made the receiver so. Once the plays of bad clocks demanded the violations of every right clock, and not only of measured ones, 52 of 800 failed. A part of those came from the checker, which overlooked a standing witness that had the bad clock.

| Option | Outcome |
|---|---|
| Blame the other end | Tried earlier. It lost 38 of 405 proofs in one export. Whichever end is left out may be the good one. |
| Leave out nobody, and take each skewed pair as a conflict | Not built. A clock that is 400 ms out would widen every search to that. |
| **Leave out a member only on its own evidence. Otherwise the pair is a conflict.** | Chosen. None of 5,000 plays fails. |

A conflict is no order, so the maximum flow cannot take it. The search first leaves out the disputed members, as before, and then branches. A group of over 64 instead sides with each of up to eight of them in turn.
Siding with all at once failed 6 of the 500 plays that were searched as large. `TestNoMemberIsBlamedForTheClockThatDragsIt` has the story above.

## A backtest that lacks the sender's earlier run

A tester's measured member sent early messages to a slow clock, restarted, and violated a count with a good member. The cluster proved that, and a backtest from after the restart gave `skew`.
By the code, the backtest reads the receipts but not the sendings, so it cannot tell that the sender was measured then, and blames both. A later run on a real node showed that an export of the same range gives `skew` too, in spite of its `doubt.early`.
No fix was tried. `TestABacktestBlamesNoMeasuredSenderForTheMessagesOfItsEarlierRun` is expected to fail.

**Since fixed.** A backtest [now gives each clock its own evidence only](../decisions/check-on-the-new-judge.md), so nothing blames the sender, and that test passes.
