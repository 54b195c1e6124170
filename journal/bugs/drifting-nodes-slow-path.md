# Drifting nodes left a good clock in doubt once its path had slowed

**Found by** the oracle, in [its weathers](../decisions/oracle-weather.md). All clocks were good and measured, most nodes' wall clocks lost 0.5 ms a second, and one sender's path became 40 ms slower.

**How it showed.** From when the nodes had drifted by about epsilon, that sender's pairs were `uncertain`, and their violations were not reported. The test of the fix found the reverse too: a clock that was known to be 8 ms fast became `clear`.

**Cause.** The slow sender's belief kept its last narrow range against the cluster's time, which wide measurements move only if they exclude it. Its partner's range followed the drift.

**Fix.** The kept range moves with the measurements' `wall`, but only as far as both ends of the coarse range have moved too (`track/drift.go`). `wall` alone would not do: it also changes when a reference's steady clock drifts, as real ones do, and that moves no clock.

**Tests.** `TestDriftingNodesLeaveNoDoubtOnAPathThatHasSlowed` and `TestWhatWasKnownOfAClockFollowsTheNodesDriftAndNotTheReferences`.

## When both of a node's clocks drift

An independent test of the clocks showed the doubt again, with nodes that drift by 400 ppm. Their wall and steady clocks drift together, so `wall` stays put. The false `clear` came back with it.

The kept range now also follows a coarse one that creeps (`drift.creep`). That takes four ranges in a row of about the least width, parts of at most a quarter of epsilon, and a sum of over half of it.
`TestAChangingPathPassesForNoDrift` tries jitter, a sudden change and a path that slows one way.

**Cost.** A path whose one direction gradually gains what the other loses passes for drift, as [the docs](../../internal/judge/README.md#what-cannot-be-caught) say.

**What that left open.** A path that is never calm is not followed. With trips of 5 to 30 ms, real processes had 13 s of doubt in 38 s, and 9 s before the fix, in one run each.
Under such jitter, one range's ends say too little of a move, and following them could end a true doubt.

## Tried and undone: the quickest trips

A fix followed the range that several measurements share, and took no move of over 1,000 ppm for drift. Under jitter it could keep a doubt, but end none.
In a simulation with 10 ms of jitter and nodes that drift by 400 ppm, a clock 8 ms fast was wrongly `clear` for 0.8% of the time, against 93%. On real processes it was trusted at 24 of 68 violations, against 42, in one run each.

An independent test then found faults with right nodes, which are the commoner case. A slew passed for a change of path, so a clock that was slewed right stayed in doubt. One that was slewed further out, and drifted back to 8 ms, became `clear`.
Counting quick moves until they were undone mended that in the detector's tests, but not on real processes. The fix was taken out, and `TestAQuickMoveThatIsSlowlyUndoneLeavesAClockWhereItWas` remains.

Letting the move also end a doubt under jitter cleared a skewed clock in 11 of 100 simulated runs with right nodes.

## The end of it

The false `clear` is gone, since the predicate [keeps the skew that it was shown](../decisions/skew-kept-with-the-predicate.md) and needs no estimate of the drift.

The needless doubt is now a limit. Right nodes, a partner that drifts, and a path whose directions slowly trade delay leave the same events, and there the clocks are skewed.
`TestDriftThatASlowPathHidesIsDoubtedUntilThePathRecovers` requires the doubt, and its end at the first quick measurement.

**Considered, not built:** let the old place accuse only as far as the median of the coarse ranges bears it out. A change in the path's lopsidedness moves that median as drift does.
A rule that begins later, and has only the old place, would then call a skewed clock `clear` with right nodes, to spare a doubt that needs wrong ones.
