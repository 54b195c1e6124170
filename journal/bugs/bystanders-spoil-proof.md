# Fixed: joiners, wider bounds and lateness spoiled the proof of a stretch

A tester showed all three, at 29ccf4dc. The stretch stayed `possible`, so `--alert-proven-only` passed over it.

| Cause | Fix | Test |
|---|---|---|
| A change of members dropped a count's proof. | It is carried over, as far as those on whom it relies stay. | `TestAGroupsVerdictsAgreeWithTrueTime` |
| [The second proof](coarse-member-spoils-proof.md) left out only bounds wider than epsilon. | There is one for each power of four that parts the members' widths, up to six. | `TestAMemberWithWiderBoundsSpoilsNoProof` |
| A proof that came after the verdict was due was dropped. | It follows under `RULE/via/proof`. | `TestAProofThatComesAfterAStretchsVerdictIsPublished` |

A second verdict under the rule's own name would have kept an alert standing, but a stretch is promised one there. The late one is dropped if a retrial has proven the stretch first, which 2 of 100,000 seeds showed. It counts as a further violation in reports, and its alert resolves after the hold. A stretch that is only possible now goes on costing the work of a proof. Widths within a factor of four can still spoil a proof that is as narrow as they are.
