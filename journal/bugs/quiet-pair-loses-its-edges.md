# A pair's first or last moments had no verdict, or one out of order

**Found by** independent tests of the core under faults and of the rules. In each, a sweep of the quiet pairs did not take over where a timeline would have gone on.

| How it showed | Cause and fix | Test |
|---|---|---|
| A pattern's member closed, and its listed partner 5 ms later. The last 95 ms had no verdict, and the pair never ended. | A sweep stayed two epsilons behind a member that had ended. It now goes to that one's last event, as a timeline does. | `TestAPairThatShutsDownTogetherEnds` |
| A member restarted while its partner's link stalled. Up to 450 ms had no verdict. | A timeline that had ended was dropped though the pair had begun again, and the sweep had left that pair to it. It is now kept. | `TestAPairThatBeginsAgainBesideASlowPartnerHasNoHole` |
| In `check`, a pair's last span was dated before the violation that preceded it. | The violation lay just after a member's last event. Its timeline was dropped, and a sweep put the end at that event. It is now kept. | `TestATracesLastSpanIsInOrder` |

**Wrong guesses.** The third was first laid to `spans.end`, which that span never passes through. The second's test did not fail until the slow frames' bounds were lopsided: only then is a timeline's reach longer than a sweep's.
