# A chain from a clock that is seconds ahead can be missed

This is open. It is what remains of [the chains that were not searched](bug-k1-chains.md), and was found by reading the search.

Once a fast clock has dragged the HLCs, they no longer say where a search for an unmeasured origin may stop. It stops 1 s before the origin's reading, since arrivals show a clock that is further ahead.
They do not if each of its frames is late by as much, or if a trace has none. A chain from such a clock then begins no doubt, and [orders no pair](bug-k5-dragged-search.md) if it is long.

Without that limit, each pair's first search would read everything since the drag began, which may be hours at the full rate. That was not tried.
`TestAChainCountsFromAnOriginThatIsSecondsAheadUnderAFarDrag` shows the fault, as an expected failure.
