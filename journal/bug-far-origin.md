# A chain from a clock that is seconds ahead can be missed (open where nothing saved shows the lead)

This is what remains of [the chains that were not searched](bug-k1-chains.md), and was found by reading the search.

Once a fast clock has dragged the HLCs, they no longer say where a search for an unmeasured origin may stop. It stopped 1 s before the origin's reading, since arrivals show a clock that is further ahead.
They do not if each of its frames is late by as much, or if a trace has none. A chain from such a clock then began no doubt, and [ordered no pair](bug-k5-dragged-search.md) if it was long.

The chain's first message shows that lead too. Each process now keeps its newest message that was over 1 s early, for each order of magnitude of lead, and a search from an event at or before it goes back further by as much.
A clock that was once a day ahead therefore lengthens only the searches that begin at it, in that time. A group's common search leaves out the leads that labels or arrivals already account for.
`TestAChainCountsFromAnOriginThatIsSecondsAheadUnderAFarDrag` and `TestALongChainFromAnOriginThatIsSecondsAheadOrdersAPair` show it. It costs a few bytes for each such clock, and those longer searches.

That left a chain whose first receiver shows nothing, because its frames are as late. Two changes narrowed it. A search now stops 1 s before the receipt's reading, and not before the origin's, which is the one in question.
And a lead also counts where the message reaches a prompt process through others. `TestAChainCountsFromAFarOriginWhoseFirstReceiverIsAsLate` shows both.

**What remains.** The chain is missed if it spends over 1 s in prompt relays, and its first receiver is still not saved when it ends. Nothing saved then shows the lead.
`TestAChainCountsThatLingersWhileItsFirstReceiverIsUnsaved` shows the fault, as an expected failure.

**A failed attempt.** Searches with no limit pass that test, but their cost grows with the time since the drag began, which lasts as long as the fast clock was ahead.
With unmeasured senders that each got 50 messages a second under a drag of a day, the judge's CPU time for each 10 s of events was:

| Rule | With the limit | Without it, the first 10 s | The sixth |
|---|---|---|---|
| `all`, 40 members | 0.2 to 0.5 s | 0.8 s | 5.2 s |
| Pairs, 10 members whose readings dip by 1 ms | 0.1 to 0.2 s | 0.2 s | 2.0 s |

One fast clock would thus stall those rules within minutes, so it was undone. Any finite limit leaves the same fault for a clock that is further ahead.
