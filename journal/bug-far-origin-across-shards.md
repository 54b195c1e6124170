# A lead that only two relays in different shards show is missed (open)

An independent test of [the fix for far origins](bug-far-origin.md#an-independent-test) found it, on three real nodes with three shards.

An unmeasured clock is 3 s fast, and its frames take as long. So do those of its first receiver, whose receipt therefore proves nothing. Only the next relay is prompt.
A far clock has dragged the HLCs, and the chain takes over 1 s to reach the origin's partner, so no search goes back that far.

The proof needs both relays' events in one shard, and nothing copies the first, since no predicate waits for it. 6 of 12 pairs were `clear`. On one shard none of 6 was.

`TestALeadCountsThatOnlyTwoRelaysInDifferentShardsShow` shows it, as an expected failure.

| Option, not built | Why not |
|---|---|
| Copy every relay that a dragged receipt lacks | While HLCs are dragged, that is every process that sends messages. |
| Tell a relay's home by when each of its messages had left | That is a report for every two processes that talk, and must be passed on for each further late relay. |
