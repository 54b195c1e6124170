# An early message was forgotten if one end was briefly in doubt

**Found by** an independent test of the clocks, on real processes and in the oracle's seeds 60037 and 50148.

**How it showed.** b was 100 ms slow, and one message from a showed that while a was in doubt for a step of 8 ms. Once a's doubt ended, 10 of 10 pairs of states that never met were `proven`, and 10 of 10 true violations `clear`.

| Cause | Fix |
|---|---|
| A bad clock with bounds of any kind explained any message at once. | Its measurements, offsets or steps must show that it has moved by half of the lead (`badEnd`). Until then offsets confirm nothing. |
| Any known skew explained any message, whatever its size and direction. | The bounds must allow for half of the lead (`KnownSkewed`). Otherwise the message also counts against both ends' offsets. |
| An unmeasured clock's move was read from two single events, whose wait for their frames varies. | The first place goes by the promptest recent frame, and a move back needs steps too. |
| No chain was followed to or from a bad clock with bounds. | It is, unless that clock's doubt cannot end without such a move, or measurements settle the pair (`excusable`). |

**Test.** `TestAClockInDoubtExplainsAMessageOnlyIfItMovesAsFar`.

**Cost.** Such a doubt ends at the receiver's next event after the move, and not at the move. A first fix did that in traces with no arrivals too, where the oracle showed it to be needless: nothing excuses a step there.
