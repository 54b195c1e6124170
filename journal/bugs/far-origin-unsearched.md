# A lead behind late relays was missed if the search on saving stopped short (fixed)

It was found by adding traffic to the test of [the fix across shards](far-origin-across-shards.md).

An unmeasured clock is 3 s fast, and its frames take as long. Its message passes two relays whose frames are as late, and reaches a prompt process. A far clock has dragged the HLCs.
No predicate searches that far, so only the search on saving can find the proof. Under such a drag nothing bounds that search but its budget of steps, and it reads all of one relay's past before the next relay.
The Go SDK's receipts start no such search at all.

On three real nodes, the 36 relays of 12 such chains also passed 200 messages a second among themselves. Each figure is from one run.

| Shards | Pairs that stayed `clear`, before that fix | After |
|---|---|---|
| 1 | 10 | 11 |
| 3 | 2 | 4 |

Without those messages none did, on three shards. `TestALeadCountsBehindLateRelaysWhateverTheSearchOnSavingReads` showed both causes.

| Option | Result |
|---|---|
| A greater budget | Not built. Searches with no limit [stall the judge](far-origin.md). |
| Stop at events that arrived before the receipt did, since their own receipts prove more | Not built alone. Each receipt would still read the last 3 s of every late relay. |
| Date a late SDK relay by its carried bounds, and pass over the SDK's usual receipts | Not built. It costs measured towers nothing, but a relay that wakes from a suspension would accuse good clocks. |
| Keep, for each sender, by when its messages had left, and pass only an improved bound back | **Chosen.** |

## The fix: deadlines

An event happened before any receipt that follows it reached a node. That time is its *deadline* (`track/deadline.go`). A frame whose HLC is over 1 s past its own arrival or bounds gives one to each of its senders.
If the sender's own frame was later, the deadline is news, and goes on to all that it had heard from. An unmeasured reading over 1 s past its deadline is accused, as a direct receipt would do it.
Each stream remembers what it has passed on, so an event is read again only for an earlier deadline. There is no budget to run out of.

| Choice | Why |
|---|---|
| Deadlines are rounded down, to 67 ms | Receipts then share them, and a prompt sender's is seldom news. Down is the safe way: it also accuses some clocks that are only 0.93 s ahead. A fixed grid adds no error from hop to hop. |
| A deadline waits for its event, whose reading must match | Otherwise a stamp with a high seq would accuse all who ever write to that process. |
| If the sender ends or falls silent first, it holds for the events that were saved | A relay may crash between receiving and saving what it sent. Their HLCs must not be above the stamp's. |
| Past 512 for a sender, the closest two are joined | To keep the later time would miss leads, and to keep the earlier would accuse good clocks after a long backlog. So a joined one keeps how far the sender's readings were past them, and its own clock dates the events between. A relay that steps back within one can still cause needless doubt. |
| A shard sends them to the sender's home, and drops them through its log once they are there | The first plan was to go on copying relays. But a copy may begin after the event that is needed, and the SDK's receipts would have had every neighbour copied. No relay is now copied for this. |
| A frame's deadline also goes to its own earlier frames, but does not accuse them | The first version did, and `TestLateTracesAndAWrongNodeAreNotSkew` failed where arrivals go back. |

`TestExactlyTheClocksThatChainsShowFarAheadAreAccusedInAnyOrderOfSaving` compares it with the plain definition, on one shard and on two.

On three real nodes, 24 such chains ran through 72 relays that passed 400 messages a second at random. Twelve origins were fast, and twelve were right but as late. Each figure is from one run.

| Shards | Fast origins that stayed `clear`, before | After | Good ones in doubt, before or after |
|---|---|---|---|
| 1 | 12 | 0 | 0 |
| 3 | 9 | 0 | 0 |

On three shards the doubt began up to 0.8 s later than on one, since shards confer twice a second.

**Cost.** With no far drag it is one comparison for each frame, and a profile of `tidewell` has no sample in it. Under one, every link is read once more, and each sender's event is looked up.
These are `BenchmarkTowers`' nanoseconds for each interval, from three alternating runs on four cores of a busy machine.

| Case | Before | After |
|---|---|---|
| `tidewell` | 219, 268, 342 | 303, 286, 311 |
| `network` | 377, 413, 394 | 413, 401, 267 |
| `draggednear` | 344, 407, 351 | 607, 434, 514 |
| `draggedfar` | 538, 501, 526 | 558, 694, 715 |

The first version did all of it on one core, which took 2.1 s of a profile of `draggednear`, and in most runs more than doubled its time. Finding the senders and dropping what is no news on all cores left 0.7 s on the one.
That is mostly deadlines for senders whose frames of the same flush come a moment later. To put off measured receivers' deadlines for a quarter of a second would avoid those, but would publish time after its proof was saved. It was not built.

**What is left.** Time that is published before the whole chain is saved, and word of it has crossed the shards, stays as it was. A relay's events that have expired, or were never saved, show nothing.
A stamp may name any process, so deadlines for a stream that is not running are dropped an hour after the last, and a shard takes them for no more than 65,536 streams.

## An independent check of the tests that changed

| Test | Finding |
|---|---|
| `TestALeadCountsBehindLateRelaysWhateverTheSearchOnSavingReads` | Stricter: all three cases must be `uncertain`. Its filler events are no longer restored one by one, but with deadlines switched off both hard cases are `clear` again. |
| `TestARelayThatMayHideALeadIsLackedUntilItIsSaved`, deleted | It held that the request for a relay's copy outlasts a restore, and ends. There is no such request now. `TestExactlyTheClocksThatChainsShowFarAheadAreAccusedInAnyOrderOfSaving` demands the result instead, and fails if checkpoints leave out the deadlines. |
| `TestARelaysHomeIsToldOnlyOfAReceiptAtHomeThatMayShowALead` | It has the same three cases, and now also checks the stamp, and that the deadline is dropped. It passes if the home ignores what it is told, but the unchanged `TestALeadCountsThatOnlyTwoRelaysInDifferentShardsShow` then fails. |
