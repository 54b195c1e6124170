# Fixed: a hub ended all proofs by true offsets

A tester found it, and [the fix for long chains](bug-long-chain-spares-offset.md) made it. A hub's receipts from 66 workers were saved just before the workers' own events.
From then on two bystanders with true offsets got `possible` for overlaps that had been `proven`.

**Cause.** A process waits for at most 64 missing senders. To drop one more counted as a search that was cut, which withholds proofs until the names are forgotten.

**Fix.** The wait that is dropped is now the latest of those that cast no doubt. When any earlier one ends, all later receipts are followed again, so the dropped one comes back. Nothing is withheld.

**Cost.** If none of the 64 is ever saved, a chain through one more relay is not checked against offsets, as at 29ccf4dc.

**Tests.** `TestAHubWhoseSendersAreSavedLateEndsNoProofsByOffsets`, and `TestAChainThroughOneOfManyLateRelaysContradictsOffsets` for the other side.
