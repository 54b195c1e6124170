# Drifting nodes left a good clock in doubt once its path had slowed

**Found by** the oracle, in [its weathers](oracle-weather.md). All clocks were good and measured, most nodes' wall clocks lost 0.5 ms a second, and one sender's path became 40 ms slower.

**How it showed.** From when the nodes had drifted by about epsilon, that sender's pairs were `uncertain`, and their violations were not reported. The test of the fix found the reverse too: a clock that was known to be 8 ms fast became `clear`.

**Cause.** The slow sender's belief kept its last narrow range against the cluster's time, which wide measurements move only if they exclude it. Its partner's range followed the drift.

**Fix.** The kept range moves with the measurements' `wall`, but only as far as both ends of the coarse range have moved too (`track/drift.go`). `wall` alone would not do: it also changes when a reference's steady clock drifts, as real ones do, and that moves no clock.

**Tests.** `TestDriftingNodesLeaveNoDoubtOnAPathThatHasSlowed` and `TestWhatWasKnownOfAClockFollowsTheNodesDriftAndNotTheReferences`.

## When both of a node's clocks drift

An independent test of the clocks showed the doubt again, with nodes that drift by 400 ppm. Their wall and steady clocks drift together, so `wall` stays put. The false `clear` came back with it.

The kept range now also follows a coarse one that creeps (`drift.creep`). That takes four ranges in a row of about the least width, parts of at most a quarter of epsilon, and a sum of over half of it.
`TestAChangingPathPassesForNoDrift` tries jitter, a sudden change and a path that slows one way.

**Cost.** A path whose one direction gradually gains what the other loses passes for drift, as [the docs](../docs/clocks.md#what-cannot-be-caught) say.

**Still open.** A path that is never calm is not followed. With trips of 5 to 30 ms, real processes had 13 s of doubt in 38 s, and 9 s before the fix, in one run each.
Under such jitter, one range's ends say too little of a move, and following them could end a true doubt. `TestWhatWasKnownOfAClockFollowsTheNodesDriftUnderJitter` is expected to fail.
