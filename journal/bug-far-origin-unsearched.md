# A lead behind late relays is missed if the search on saving stops short (open)

It was found by adding traffic to the test of [the fix across shards](bug-far-origin-across-shards.md).

An unmeasured clock is 3 s fast, and its frames take as long. Its message passes two relays whose frames are as late, and reaches a prompt process. A far clock has dragged the HLCs.
No predicate searches that far, so only the search on saving can find the proof. Under such a drag nothing bounds that search but its budget of steps, and it reads all of one relay's past before the next relay.
The Go SDK's receipts start no such search at all.

On three real nodes, the 36 relays of 12 such chains also passed 200 messages a second among themselves. Each figure is from one run.

| Shards | Pairs that stayed `clear`, before that fix | After |
|---|---|---|
| 1 | 10 | 11 |
| 3 | 2 | 4 |

Without those messages none did, on three shards. `TestALeadCountsBehindLateRelaysWhateverTheSearchOnSavingReads` shows both causes, as an expected failure.

| Option, not built | What stands in the way |
|---|---|
| A greater budget | Searches with no limit [stall the judge](bug-far-origin.md). |
| Stop at events that arrived before the receipt did, since their own receipts prove more | Each receipt would still read the last 3 s of every late relay. |
| Also keep, for each sender, by when each of its messages had left, and pass only an improved bound back through its receipts | The most promising: each event is read about once, in any order of saving. The lists need a limit and an expiry, and a place in the checkpoint. Starting from the SDK's receipts too could make a shard that lags under a drag copy more, and so lag more. |
