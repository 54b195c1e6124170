# Open in part: a very long chain of messages does not contradict a false offset

**Found by** trying [a bound that had only been noted](bug-false-offset-by-order.md).

**How it shows.** Two clocks are 3 ms apart, and both claim ±0.1 ms. A message through a relay shows that, but the relay has many events between its receipt and its send. States that lie 1 ms apart are then proven.

**Cause.** A chain that is early by less than epsilon is sought as its last event is saved, and that search stopped after 256 steps.

**Partly fixed.** For a receiver that reports offsets it now goes as far as the ration pays for: 8,192 steps, or 50,000 over the number of processes, and never under 256. See `TestALongChainWithinEpsilonContradictsOffsets`.

A search that is cut is now followed by one for the chain that brought the receipt its HLC, which is the earliest by readings (`traceHLC`). A process's HLC never falls, so a binary search finds
the receipt at which each relay got it. A relay's events then cost about twice the logarithm of their number, and the test passes with 30,000. It adds up to 256 steps, from the same ration.

**What is left.** A chain beyond the ration is missed if another clock on its way, or the relay's own by then, reads later still. So is one through over about 100 relays, and any chain while the receiver's ration is spent.

| Weighed | Why not |
|---|---|
| No ration | One clock that is a little fast drags all HLCs, and each receipt would then slow saving. |
| Distrust the offset when a search is cut | The same clock would end all proofs by true offsets, for good. And the chain's origin is unknown. |

**Left to try.** Search when a proof rests on offsets, at its rule's cost, as early chains are.

**Test.** `TestAMaskedChainBeyondTheRationContradictsOffsets` is expected to fail.
