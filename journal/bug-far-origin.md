# A chain from a clock that is seconds ahead can be missed (open where no receipt shows the lead)

This is what remains of [the chains that were not searched](bug-k1-chains.md), and was found by reading the search.

Once a fast clock has dragged the HLCs, they no longer say where a search for an unmeasured origin may stop. It stopped 1 s before the origin's reading, since arrivals show a clock that is further ahead.
They do not if each of its frames is late by as much, or if a trace has none. A chain from such a clock then began no doubt, and [ordered no pair](bug-k5-dragged-search.md) if it was long.

The chain's first message shows that lead too. Each process now keeps its newest message that was over 1 s early, for each order of magnitude of lead, and a search from an event at or before it goes back further by as much.
A clock that was once a day ahead therefore lengthens only the searches that begin at it, in that time. A group's common search leaves out the leads that labels or arrivals already account for.
`TestAChainCountsFromAnOriginThatIsSecondsAheadUnderAFarDrag` and `TestALongChainFromAnOriginThatIsSecondsAheadOrdersAPair` show it. It costs a few bytes for each such clock, and those longer searches.

The chain is still missed if its first receiver shows nothing when the search runs: its frames are as late, or it is not yet saved or copied, or the origin was not yet known. To trust that receiver's reading over its arrival
would let one slow clock lengthen the searches of all who write to it. Without any limit, each pair's first search would read everything since the drag began, which may be hours at the full rate.
`TestAChainCountsFromAFarOriginWhoseFirstReceiverIsAsLate` shows the fault, as an expected failure.
