# A long chain is forgotten when epsilon is lowered after it has expired (open)

**Found by** an independent test of the fixes to chains of messages.

**How it shows.** Under an epsilon of 100 ms, a chain showed that one clock was 50 ms slow. Its relay held the message for 1,000 events. Those expired, epsilon was lowered to 5 ms, and a true
overlap of 10 ms lay in `clear` time. A short chain gives `uncertain`. `TestALongChainThatHasExpiredCountsOnceEpsilonIsLowered` is expected to fail.

**Cause,** from reading. `followChains` stops after 256 steps, and notes the receipt as unsearched only if it was dragged by more than the epsilon of that time.

No fix has been tried. A relative was seen once, on four shards with no change of epsilon, where a rule over the same pair was replaced after the chain had expired.
