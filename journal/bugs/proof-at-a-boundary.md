# Five more false proofs beside a change of members

**Found by** an independent test of the fixes for [an outage before a leaving](outage-before-leaving.md) and for [a member's gap](all-rule-gap.md). Each gave a `proven` outage while some member served.

| When | Cause | Fix | Test |
|---|---|---|---|
| One member left just before another joined, by their labels | Their order was tested without the leaver's bounds. | Both clocks' bounds count. | `TestNoOutageIsProvenBetweenALeavingAndAJoiningThatMayHaveCrossed` |
| Two members left close together | Only the later label was kept, with its own bounds. | The boundary covers both. | `TestAMemberThatLeavesLaterDoesNotSettleWhenAnotherLeft` |
| A search began just after a leaving | It knew only of members that were still there. | It starts from those that had just left. | `TestANewRuleKnowsWhoLeftJustBeforeIt` |
| The server gave no bounds and the rest did, or the reverse, on clocks far from the cluster's | Only labels were compared, and bounds had put those apart. | The readings must clear the boundary too. | `TestNoOutageIsProvenThatTheReadingsPutInsideTheServersTime` |
| A gap was searched again after a member of that time was forgotten. This came with the gap's fix. | The rest made up the rule's `size`. | No search proves time up to the latest leaving that has been forgotten. | `TestAGapProvesNothingOnceAMemberOfItsTimeIsForgotten` |

**Cost.** Such violations are `possible`. In the last case that holds whichever group the forgotten process was in, but only for time older than `--retain`.
