# A hub ended all proofs by true offsets

A tester found it, and [the fix for long chains](long-chain-spares-offset.md) made it. A hub's receipts from 66 workers were saved just before the workers' own events.
From then on two bystanders with true offsets got `possible` for overlaps that had been `proven`.

**Cause.** A process waits for at most 64 missing senders. To drop one more counted as a search that was cut, which withholds proofs until the names are forgotten.

**Fix.** The wait that is dropped is now the latest of those that cast no doubt. When any earlier one ends, all later receipts are followed again, so the dropped one comes back. Nothing is withheld.

**Cost.** If none of the 64 is ever saved, a chain through one more relay is not checked against offsets, as at 29ccf4dc.

**Tests.** `TestAHubWhoseSendersAreSavedLateEndsNoProofsByOffsets`, and `TestAChainThroughOneOfManyLateRelaysContradictsOffsets` for the other side.

## Left in the first judge: a busy hub whose sender is cut off

When a missing sender is saved, the hub's later receipts are followed again, for at most 65,536 steps. The rest count as a search that was cut, though each was followed when it was saved.
With 40,000 receipts from another sender in between, two bystanders kept their proof. With 70,000 they got `possible`. Receipts from the missing sender alone did no harm, up to 200,000, when its events came one to a frame.

No fix was built. To spare those receipts takes a record of which ones waited, and a wait keeps only the first.
`TestABusyHubWhoseSenderIsCutOffEndsNoProofsByOffsets` was expected to fail. It drives the judge alone.

## Ended by the new judge

No chain is searched, so no search is cut, and a bystander's clock depends on its own events alone. `internal/testbed/scenario/testdata/clocks/known.txt` has the story, with 200 receipts.
