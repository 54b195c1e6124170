# A message's doubt outlasted the step that set its clock right

The oracle found two cases. In both a clock was truly skewed, and the time just after was `uncertain` when it could be judged.

| Seed | Cause | Fix |
|---|---|---|
| `slews` 2093 | A dispute was looked at only at its receiver's events. The sender's narrow measurement came 1.5 ms after one, and counted at the next, 20 ms later. | Pairs, wider predicates and reviews also look at the sender's later events (`Dispute.SettledAt`). |
| `slews-slow` 2126 | A stamp without a time named the event at which its sender stepped back. While that was not saved, the search took the sender's last saved event as an origin, and kept it. | The search begins again once the named event is saved. The summary for later rules then withdraws such an origin, if the receipt is still kept. |

On real processes with a receiver that paused for 0.9 s, the first doubt ended within about 50 ms of the clock being right, against 0.8 s before.

If the named event is over 5 s late, the one that stood in still counts. It did precede the receipt, so its skew is real, and the doubt ends as any chain's does.

The first fix left that origin out of the summary until the named event came. An independent test of the clock fixes let the receipt expire meanwhile, and a new rule then called skewed time `clear`.

**Tests.** `TestAChainOutlastsItsReceiptWhileALaterEventOfItsOriginIsMissing`, `TestAMessagesDoubtEndsAtItsSendersNarrowMeasurement`, `TestAnEventThatStoodInForAMessagesOwnLeavesNoDoubt` and `TestAMessagesDoubtEndsOnceItsClockIsSetRight`.
