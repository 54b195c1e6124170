# Drifting nodes left a good clock in doubt once its path had slowed

**Found by** the oracle, in [its weathers](oracle-weather.md). All clocks were good and measured, most nodes' wall clocks lost 0.5 ms a second, and one sender's path became 40 ms slower.

**How it showed.** From when the nodes had drifted by about epsilon, that sender's pairs were `uncertain`, and their violations were not reported. The test of the fix found the reverse too: a clock that was known to be 8 ms fast became `clear`.

**Cause.** The slow sender's belief kept its last narrow range against the cluster's time, which wide measurements move only if they exclude it. Its partner's range followed the drift.

**Fix.** The kept range moves with the measurements' `wall`, but only as far as both ends of the coarse range have moved too (`track/drift.go`). `wall` alone would not do: it also changes when a reference's steady clock drifts, as real ones do, and that moves no clock.

**Tests.** `TestDriftingNodesLeaveNoDoubtOnAPathThatHasSlowed` and `TestWhatWasKnownOfAClockFollowsTheNodesDriftAndNotTheReferences`.

## When both of a node's clocks drift

An independent test of the clocks showed the doubt again, with nodes that drift by 400 ppm. Their wall and steady clocks drift together, so `wall` stays put. The false `clear` came back with it.

The kept range now also follows a coarse one that creeps (`track/creep.go`). `TestAChangingPathPassesForNoDrift` tries jitter, a sudden change and a path that slows one way.

**Cost.** A path whose one direction gradually gains what the other loses passes for drift, as [the docs](../docs/clocks.md#what-cannot-be-caught) say.

## Under jitter

The first form of that went by single ranges, so it never followed a path that jitters. It now goes by the range that several share, and takes more of them the more they jitter.
On a calm path the move shifts the clock's place. Otherwise the clock counts as being at both places, which ends no doubt.

Two more faults showed on the way. A move of any speed passed for drift, and now must keep to 1,000 ppm. And `followPath` put a clock that had been followed back at its usual place.
`TestASkewedClockOnASlowedPathStaysInDoubt` shows all three.

A test of the fix found that a quicker move was then forgotten, while its slow undoing was followed, so a right clock stayed in doubt. On a calm path such a move now counts until it is undone, and acquits nobody
(`TestAQuickMoveThatIsSlowlyUndoneLeavesAClockWhereItWas`). The figures below are from before that change.

A simulation fed one belief 20 ranges a second for two minutes, 100 times for each row. It gives the share of time that was wrongly `clear` for a clock 8 ms fast.

| Path, each way | Nodes' drift | Before | Now |
|---|---|---|---|
| 1 ms of jitter | 400 ppm | 38% | 0% |
| 10 ms of jitter | 400 ppm | 93% | 0.8% |
| 25 ms of jitter | 100 ppm | 74% | 0.7% |
| 25 ms of jitter | 400 ppm | 93% | 33% |
| Normal jitter of 4 ms, with no floor | 100 ppm | 74% | 67% |
| Wanders by up to 1 ms a frame | None | 5.0% | 0.0% |
| Wanders by up to 0.2 ms, with 4 ms of jitter | None | 0.3% | 1.1% |
| The same, with 10 ms of jitter | None | 0% | 0% |

Real processes on a busy machine gained less. At 200 ppm and 10 ms of jitter, the fast clock was trusted at 24 of 68 violations, against 42 before, in one run each.

**Cost.** On paths that both wander and jitter, a good clock was in doubt for up to 0.5% of the time.

## Still open

`TestWhatWasKnownOfAClockFollowsTheNodesDriftUnderJitter` is expected to fail in both its cases.

**Good clocks stay in doubt under jitter.** A fix was built that let the move shift the place there too. At 100 ppm and 10 ms of jitter, their doubt fell from 57% of the time to none.
But with right nodes, on the table's last path, the fast clock became `clear` in 11 runs of 100, and in none without it. That is the worse fault, so it was dropped.

**A skewed clock is `clear` while its trips do not yet show the drift.** Let the nodes lose 3 ms while `a` stays 8 ms fast. Or let them be right, while `b` gains 3 ms, and `a`'s frames become 3 ms quicker and its replies as much slower.
Both runs leave the same bounds, and only the first is skewed. Under 25 ms of jitter, a few dozen frames often differ by that much. To doubt both would keep a clock that is slewed right in doubt for as long as any partner is far.
