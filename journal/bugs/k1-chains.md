# Chains that were not searched counted as agreement

The docs listed these cases as known faults, and an independent test of the clocks showed four of them with the Go SDK. Each time a chain of messages showed that one clock was 20 ms fast,
bounds were too coarse to tell, and 20 of 20 true violations lay in `clear` time.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A busy large group | Searches had an allowance, and stopped when it was spent. | The allowance is gone. See below. | `TestAChainCountsHoweverBusyTheRestOfALargeGroupIs` |
| A rule that began after the chain | A large group did not review what the SDK had sent. | It combs the events that are kept. | `TestALaterRuleOverALargeGroupFollowsTheChainsToAnSDK` |
| An origin that nothing measures, under a far drag | An SDK's receipt was never searched for one. | It is searched like any other. | `TestAChainFromAnUnmeasuredClockCountsUnderAFarDrag` |
| An overdue relay | Only stamps with times cast doubt. | Any receipt that raised the HLC past epsilon does. | `TestAnOverdueRelayThatDraggedAnSDKsHLCLeavesItInDoubt` |
| The origin's next frame has wider bounds | Bounds that confirmed epsilon at the receipt ended the matter. | A receipt that may follow the origin's last event waits for its next. | `TestAChainCountsThatBeginsInAFrameYetToComeWithWiderBounds` |
| A match soon after the chain, in a large group (found while fixing the rest) | The pair that was raised for it passed over the receipt. | It reads from where it was published. | `TestAMatchDoesNotHideTheChainBeforeIt` |

## One search for a group

Simply removing the allowance failed: 0.3 s of an `all` rule over 100 towers had not been judged after a minute. A test of the group's bounds alone did not help, since offsets of 2 ms and bounds of 2 ms leave room for a chain.

What precedes one receipt and begins no early chain to it begins none to a receipt with a later reading. So `track.Comb` takes all the members' receipts in order of reading, and reads each event once.
Only a member whose receipt snags gets a search of its own, or has its pairs raised. The comb keeps nothing between turns but each member's position. `TestALargeGroupDoubtsExactlyThePairsThatAChainShowsSkewed` checks it against vector clocks.

## Cost

Good clocks pay for none of this, since it takes an HLC that is over epsilon ahead. With every HLC a day ahead and coarse bounds, single runs of `BenchmarkTowers` on a shared machine gave:

| Load | Before | After |
|---|---|---|
| `draggedfarwide`: an `all` rule over 600 | 1.4 µs for each interval | 2.5 µs |
| `draggedclique`: all pairs of 500 | 4.5 µs | 5.9 µs |

A large group's `clear` spans then wait up to 5 s for a member whose stamps have arrived before its events. While an origin is really fast, each member of an `all` rule that it reaches searches alone, which can make the rule late.
