# A chain from a clock that is seconds ahead can be missed (fixed)

This is what remains of [the chains that were not searched](k1-chains.md), and was found by reading the search.

Once a fast clock has dragged the HLCs, they no longer say where a search for an unmeasured origin may stop. It stopped 1 s before the origin's reading, since arrivals show a clock that is further ahead.
They do not if each of its frames is late by as much, or if a trace has none. A chain from such a clock then began no doubt, and [ordered no pair](k5-dragged-search.md) if it was long.

The chain's first message shows that lead too. Each process now keeps its newest message that was over 1 s early, for each order of magnitude of lead, and a search from an event at or before it goes back further by as much.
A clock that was once a day ahead therefore lengthens only the searches that begin at it, in that time. A group's common search leaves out the leads that labels or arrivals already account for.
`TestAChainCountsFromAnOriginThatIsSecondsAheadUnderAFarDrag` and `TestALongChainFromAnOriginThatIsSecondsAheadOrdersAPair` show it. It costs a few bytes for each such clock, and those longer searches.

That left a chain whose first receiver shows nothing, because its frames are as late. Two changes narrowed it. A search now stops 1 s before the receipt's reading, and not before the origin's, which is the one in question.
And a lead also counts where the message reaches a prompt process through others. `TestAChainCountsFromAFarOriginWhoseFirstReceiverIsAsLate` shows both.

**What that left.** The chain was missed if it spent over 1 s in prompt relays, and its first receiver was still not saved when it ended.
`TestAChainCountsThatLingersWhileItsFirstReceiverIsUnsaved` showed the fault.

**A failed attempt.** Searches with no limit pass that test, but their cost grows with the time since the drag began, which lasts as long as the fast clock was ahead.
With unmeasured senders that each got 50 messages a second under a drag of a day, the judge's CPU time for each 10 s of events was:

| Rule | With the limit | Without it, the first 10 s | The sixth |
|---|---|---|---|
| `all`, 40 members | 0.2 to 0.5 s | 0.8 s | 5.2 s |
| Pairs, 10 members whose readings dip by 1 ms | 0.1 to 0.2 s | 0.2 s | 2.0 s |

One fast clock would thus stall those rules within minutes, so it was undone. Any finite limit leaves the same fault for a clock that is further ahead.

## The fix: doubt the clock, and search no further

The judge did learn, once the first receiver was saved, that the origin was 2,998 ms ahead of the cluster's time. It used that only to lengthen later searches. But a message leaves before its receipt reaches a node,
so this is the same proof as a reading that is over 1 s past its own arrival. The sender's events are now marked bad from that message on (`track/accused.go`), which every kind of rule already heeds. A copy inherits the mark.

| Choice | Why |
|---|---|
| The stamp counts only once its own event is saved and matches | Otherwise any sender could put another in doubt. The earliest stamp is the one that waits: with frames 3 s late, the newest is never saved. |
| The doubt is kept with the process | A first version looked the message up at each cell of a pair. It covered only pairs, and the doubt ended when that event expired. |
| Frames that keep pace do not end it | They kept pace all along. It takes a measurement, steps, or a later message that is not early. |

**The longer searches stay.** Without `HiddenLead` and `outrunBy`, all the tests of this bug that have arrivals still pass. But a trace has none, so nothing says which end of the message is wrong, and neither can be marked.
All eight cases of `TestAChainInATraceCountsWhicheverOfItsClocksIsSecondsOut` then fail.

That test also showed the mirror fault: the search stopped at a relay whose own readings were seconds slow. Where only its reading dates a relay, it now counts as later by as much as a message to it was early.

**What cannot be known.** Time that was published before any receipt showed the lead stays as it was.

On three real nodes, an HTTP sender was 3 s fast with frames as late, and wrote once to a prompt third process. Its pair was `clear` throughout in the third release, and is now `uncertain` from that message on.

## An independent test

The fix held on one shard: 12 of 12 predicates were `uncertain` once the first receiver was saved, and all were `clear` in the third release.
On three shards it held only where the receiver happened to share the sender's shard. With a prompt receiver, 9 of 11 pairs stayed `clear`, because only the receiver's shard had the proof.

| Option | Why not |
|---|---|
| Copy every receiver of an early message to its sender's shard | One fast clock would make its shard copy all that it talks to. |
| Keep the proof with the receiver's summary of early messages | Built first. It misses a proof that comes through a chain. |

**Chosen.** A receiver keeps the latest such receipt of each sender, or the timely one that followed (`track/sighting.go`). Shards pass those to the sender's home, and learn them from it, as they do contradicted offsets.
Each store remembers the latest stamp that it has weighed, so old word begins no new doubt. All 11 pairs are now `uncertain`, also after all nodes are killed, and a timely message ends that within 0.5 s.

**Cost.** A shard that copies an unmeasured process calls its home twice a second. A timely message counts only at a receiver that saw the lead, or in a shard that has the sender.
A clock that is set right as its frames become prompt stays in doubt until such a message: one that leapt further and stepped back leaves the same events.

`explain` blamed the states' distance, or an earlier fault. It now says that the evidence lies elsewhere, but does not find the receipt.

A second test repeated this on three shards: 24 of 24 predicates were `uncertain`. With good clocks, 27 HTTP and Go senders passed 1,000 messages a second across the shards.
Every verdict was `clear` and no sighting was logged, also with HLCs dragged by an hour and some frames 2.5 s late.

A proof that needs [relays in different shards](far-origin-across-shards.md) was mended later, and so was [one that the search stopped short of](far-origin-unsearched.md).
