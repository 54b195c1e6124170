# A chain of messages does not contradict a false offset

**Found by** trying [a bound that had only been noted](false-offset-by-order.md).

**How it shows.** Two clocks are 3 ms apart, and both claim ±0.1 ms. A message through a relay shows that, but the relay has many events between its receipt and its send. States that lie 1 ms apart are then proven.

**Cause.** A chain that is early by less than epsilon is sought as its last event is saved, and that search stopped after 256 steps.

**Partly fixed.** For a receiver that reports offsets it now goes as far as the ration pays for: 8,192 steps, or 50,000 over the number of processes, and never under 256.

A search that is cut is now followed by one for the chain that brought the receipt its HLC, which is the earliest by readings (`traceHLC`). A process's HLC never falls, so a binary search finds
the receipt at which each relay got it. A relay's events then cost about twice the logarithm of their number, and the test passes with 30,000. It adds up to 256 steps, from the same ration.

That left any chain beyond the ration that passed a faster clock, or ended at a busy receiver. Nor did a cluster seek chains whose stamps had no times, or whose readings were in order.

## Follow it, or withhold the proof

A receipt's HLC limits the readings that can have reached it, and so says whose offsets a chain could contradict. If anyone's, the receipt gets a search of its own (`track/unvetted.go`).
That stops at a relay whose own offset puts it before the receipt, since the relay's receipts were checked in turn. If it is cut all the same, those offsets and the receiver's prove nothing any more. Epsilon still does.

| Tried or weighed | Outcome |
|---|---|
| No ration | One clock that is a little fast drags all HLCs, and each receipt would then slow saving. |
| Withhold whenever the rationed search is cut | Honest offsets that differ lost proofs in four of the oracle's tests. |
| A search of 64 steps, which stops at such relays | A group of 17 with clocks of all kinds still lost some. |
| **Each event earns 32 steps, up to 16,384** | None is lost. |
| Search when a proof rests on offsets | Not built. Each pair would go through all its unsearched receipts, which may have expired. |

**Tests.** `TestNoChainWithinEpsilonSparesAFalseOffset`, `TestAChainWhoseReadingsAreInOrderContradictsOffsets`, `TestASearchThatIsCutWithholdsOnlyTheProofsThatItCouldRefute`.

**Cost.** On a real node, 20 HTTP senders with true offsets made 10,000 receipts a second. With all right, or one of them giving none and 3 or 50 ms fast, 2,210 violations were proven and 1,039 possible, just as at 29ccf4dc. The node used 3 to 10% more CPU than that release, in one run each.
True offsets do lose their proofs of under epsilon, until their names are forgotten, if a fast clock's HLC reaches them through very busy relays that give no offset.

## Left in the first judge

Chains that end at a measured Go sender are not followed within epsilon, since that would slow saving at its rates. Its measurements catch an offset that is false by more than their width.
To withhold with no search would let one clock that is 1 ms fast end all of a fleet's proofs by chrony. `TestAChainToAMeasuredGoSenderContradictsOffsets` was expected to fail.

A receiver [waits for at most 64 senders](hub-ends-offset-proofs.md), and follows no chain through another until one of those is saved. `TestAChainContradictsOffsetsWhileItsReceiverWaitsForManySenders` was expected to fail.

A cut search withholds proofs only in its own shard, and in those that begin to copy the process later. Refutations by such an offset are not withheld.

## Ended by the new judge

**It is not mended, but withdrawn.** The contract now says that "no chain of messages is searched for skew", and that an offset is true unless the process's own evidence contradicts it. The proof says `"basis":"reported"`. `internal/testbed/scenario/testdata/clocks/known.txt` has the story, and that answer.

From the two processes' own events it is a limit. a and b claim ±0.1 ms. b hears from a relay whose HLC is 2.8 ms ahead of b's reading, and whose events are not saved. a then leaves a state 2 ms after b takes it, by their readings.

| | Where that HLC came from | The states |
|---|---|---|
| b is 3 ms slow, and its offset false | a | Lay 1 ms apart |
| All offsets are true | An unwatched clock that is 3 ms fast | Overlapped by 2 ms, which their offsets prove |

Only `possible` is true of both. To give it would let any clock that is a millisecond fast end a whole fleet's short proofs, which was [a bug of its own](hub-ends-offset-proofs.md). Once the relay's events are saved the two differ, so with those it is the contract's choice, and no limit.

**Second opinion.** The two executions do leave the same evidence, but only while the relay's events are not saved. Even then they do not need different answers, since `possible` is true of both and reports the violation.
In this bug's own story, and in the scenario that now expects the proof, the relay's events are saved, and they contradict the offsets. So it is no limit. It is a false `proven` that the contract chose to accept, by assuming that offsets are true.

The price is wider than long chains. The oracle's world of false offsets, `Boasts`, is no longer audited against true time. On the new judge 60 of its stories have 248 false proofs, all with the basis `reported`, and 518 missed violations.

A proof that must outlast the receiver's drag [was built, and halves them](proofs-that-rest-on-claims.md).
