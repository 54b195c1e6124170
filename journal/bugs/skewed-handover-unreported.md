# A handover between skewed clocks got no verdict

Under `pairs` over a pattern, a closes at 100 ms and b begins in a matching state at 102 ms. b's `offset` allows 10 ms each way, so the two may have overlapped.
The old judge gives an empty `uncertain` span with reason `skew`, and `check` exited with 3. The new one says nothing of the pair, and `check` exits with 0. With an `offset` of 50 ms, the same happens for a start at 120 ms.

A separate simulator with a true clock lost one real overlap so, in about 1,000 traces. `TestAHandoverOnSkewedClocksIsNotPassedOver` shows it.

**A wrong guess** was that `findSkew` dropped the candidate. There were three causes.

| Cause | Now |
|---|---|
| The match was a near miss, and time in which a member is away has no spans. | It gets an empty `skew` span, marked `ended`. |
| A leaver counts as published as soon as it moves, so a pair that was raised in that step never heard of the absence. | Its timeline begins no later than the window. |
| A leaver was searched for four epsilons, and offsets that allow skew added nothing to the reach. | They add their width. A leaver that is met within a wider reach has its watermark moved that far, 5 s later. |

To move every leaver on by the greatest reach would be simpler. But a restart within 500 ms whose first frame is 5 s late would then be refused, on the best of clocks.
