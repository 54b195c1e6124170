# A chain was forgotten when its events expired

The docs listed this as a known fault, and an independent test of the clocks showed it. A chain through a busy relay showed that `b` was 50 ms slow. No rule paired its two ends until the events had expired,
and the new rule then called a true violation `clear`.

Only a summary outlasts the events. Its search stopped after 256 steps, was never made for the Go SDK, and left no trace when it was cut short.

The search may now spend what its process has saved up, about 8,000 steps. Receipts that it still does not finish, and the SDK's dragged ones, are noted as unsearched, also in a copy for another shard.
If they expire before a rule covers two processes, that pair begins in doubt. A later message or chain ends the doubt, as do measurements that rule out more than epsilon.
A rule that replaces one over the same group inherits its searches, and a process that began later is not doubted. `TestALaterRuleDoubtsWhatExpiredUnsearched` has each outcome.
A receipt that is kept while its relay's events are gone counts alike (`TestALaterRuleDoubtsAChainWhoseRelayAloneHasExpired`).

Searching for the SDK on saving was not tried again, since that once [fed a stall](dragged-stall.md).

**Cost.** After a fast clock has dragged HLCs and those events have expired, a new rule leaves good clocks `uncertain` if they exchange no messages and their bounds are coarse or missing.
