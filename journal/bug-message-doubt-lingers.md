# A message's doubt outlasts the step that set its clock right

The oracle found two cases, which are open. `TestAMessagesDoubtEndsOnceItsClockIsSetRight` shows both. Neither was tried on real processes.
In both a clock was truly skewed, and the time just after is `uncertain` when it could be judged.

| Seed | Cause | What a fix needs |
|---|---|---|
| `slews` 2093 | A dispute is looked at only at its receiver's events. The sender's narrow measurement came 1.5 ms after one, and counted at the next, 20 ms later. | Pairs, wider predicates and a new rule's review must all look at the sender's events too, and agree. |
| `slews-slow` 2126 | A stamp without a time names the event at which its sender stepped back. While that is not saved, `Pursuit.enter` takes the sender's last saved event as an origin, and keeps it. It was 5.1 ms ahead of the receipt. Had the named event been saved first, only its reading would count. | The search must know which origins only stand in for a missing event. Dropping the older origin would also drop true chains, and could make skewed time `clear`. |

No fix was built for either.
