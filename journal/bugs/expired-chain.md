# A long chain was forgotten when epsilon was lowered after it had expired

**Found by** an independent test of the fixes to chains of messages.

**How it showed.** Under an epsilon of 100 ms, a chain showed that one clock was 50 ms slow. Its relay held the message for 1,000 events. Those expired, epsilon was lowered to 5 ms, and a true
overlap of 10 ms lay in `clear` time. A short chain gave `uncertain`.

**Cause.** A search on saving stops after 256 steps. The receipt was noted as unsearched only if its HLC was ahead by more than the epsilon of that time. The same mistake hid four more cases:
a search that could not be paid for, a relay that ended unsaved, the Go SDK's receipts, and stamps without times from a clock that nothing measures. The last needed no change of epsilon.
The note also lacked a comparison with epsilon, so it left doubt after that was raised.

**Fix.** Every receipt that is passed over is noted with its lead, and each rule asks for those beyond its own epsilon. Leads of each power of two have a span of their own, so that small ones do not prolong the doubt of a large one.

A test of that fix showed the same on several shards, where nobody had asked for the relay until the receipt had expired. Its note was dropped when the copy began after it, and one note stood
for all receipts through that relay but named only the first. What cannot be followed then leaves doubt too.

**Tests.** `TestAChainThatHasExpiredCountsUnderEachEpsilonThatItBreaks` and `TestAnExpiredChainCountsThoughItsRelayIsCopiedOnlyLater`.

**Cost.** Up to 48 bytes a process for each power of two of its leads. After epsilon is lowered below a lead whose events have expired, that process's pairs are `uncertain` until a message or a measurement shows that the clocks agree.
