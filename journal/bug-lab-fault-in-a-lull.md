# Open: a fault in a lull moves a recovery, or hides a convergence

The author of [the fix for convergence](bug-lab-later-fault-moves-replay.md) noted both, and a second reader forced them. `sim` can replay, so neither is a limit. No fix was tried.

| Case | Cause | Five towers, 50 hops a second | Twelve, 100 a second |
|---|---|---|---|
| A crash 5 ms after a perturbation changes a recovery that ends before it, as from 9.0 ms to 0.6. | `recovered` passes any lull that is struck directly, to spare a replay. | 7 of 300 trials | 211 |
| The state just after a crash is legitimate, and convergence is later or never. | `converged` replays only from the start of a lull. | 4 of 300 | 82 |

The second errs against the manual's definition, which may be the thing to change: a run that is calm only because towers are dead has hardly converged.

`TestALaterFaultMovesNoRecoveryToBeforeItself` and `TestALullIsLegitimateFromTheCrashThatMakesItLast` are expected to fail.

## In `live` it is a limit

Take two runs with one trace, in which a crash strikes 2 ms into a lull. Left alone, one would have stayed calm. In the other, a message would have been slow, and a hop would have made a conflict.
Only the first had converged, and the delay that tells them apart never happened. So the range must hold both, and a later fault can move the estimate or take away a winner.
