# Waits of 5 s added up

A tester found it at 29ccf4dc. A `possible` stretch of a count over a pattern with no `size` came 10.2 s after its `for` had passed.
The search runs 5 s behind, for members that have yet to report, and the stretch then waited 5 s of its own time for a proof. The first wait now counts towards the second.

`TestASavedViolationIsReportedInTime` shows that, and found more where a count's members report rarely and in turn:

| Wait | Took | Now |
|---|---|---|
| A silent member was passed once the furthest member's events were old. Each report made another member the furthest. | 16 s, and without end in a large group | Any member's old events count. |
| A member whose new events were [held](batched-sender-held-back.md) counted as back, and was waited for again. | Over 18 s | Held events end no silence. |
| The wait for unknown members began when the slowest known one had reported. | 10 s | For a count it begins with the first, if the slowest is over a second behind. |

Each return also put a running retrial off by another 5 s. That is now 250 ms.
It was the first guess for the table's first row, and changed none of those seeds: their verdicts did not come from a retrial, as their names would have shown.

**Cost.** More of a count's time is a `gap` where its members report over 5 s apart. Over a pattern with no `size`, a stretch whose proof is not there at once is first published as `possible`.
