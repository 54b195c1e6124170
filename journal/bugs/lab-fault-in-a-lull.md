# Fixed in `sim`: a fault in a lull moved a recovery

The author of [the fix for convergence](lab-later-fault-moves-replay.md) noted two cases, and a second reader forced them. A tester found a third.

## A later fault shortened a recovery

A crash 5 ms after a perturbation changed a recovery that ended before it, from 9.0 ms to 0.6. That showed in 7 of 300 trials with five towers, and in 211 with twelve.

**Cause.** To spare a replay, a recovery passed any lull that a crash or a change of state struck.

**Fix.** Recovery and convergence now ask one question of a lull. On `live`, recovery's `max` counts no lull that a fault struck, as convergence's did not.
A recovery's replay may go past the run's end. At first it could not, and then endless faults always left the last recovery censored, and the run with no winner.

**Cost.** Each harmful fault costs a replay of up to a `hold`. One stops once no tower can ever move again (`World.AtRest`), so `tidewell.yaml` takes about a sixth more CPU. Towers that hop never come to that: 600 of them, with 112 perturbations in 300 ms, took 43 s in place of 3.
Tidewell's lock-free recovery from a stale read went from 0.0062 ms to 0.0089. `live` names no winner on a recovery that needs time, unless faults are a `hold` apart.

**Tests.** `TestALaterFaultMovesNoRecoveryToBeforeItself`, and the recomputation of random scenarios. `TestWithoutAReplayTheRangeHoldsWhatOneWouldShow` now checks recoveries too.

`TestAFaultThatChangesNoStateChangesNoFigure` demanded equal recoveries of any two runs with one trace, and seed 268 broke that. There a lost message decides whether a lull would last, but a later perturbation strikes first, so the traces are the same.
Without that perturbation the recoveries differ, and it may change neither, so no definition meets both demands. The test now accepts a difference only if the traces differ once the later faults are left out.

## A lull that only a crash makes last

The manual called a *state* legitimate, so the one just after such a crash was, and convergence missed it in 4 of 300 trials.

The definition was at fault, and now speaks of lulls. The lab holds that a crash cures nothing, and the other reading lets a restless run converge because a pause or a crash stops the tower that was about to hop.
`TestALullThatOnlyACrashMakesLastDoesNotCount` replaces the test that demanded that convergence.

## A later fault moved the range

`converged_max_ms` went from 0.27 to 13.1 when perturbations began 0.5 ms later.

**Cause.** If the monitor's doubt or clock error covered a whole short lull, that view went on to the next lull. Later conflicts also lengthened the stretch that dated it.

**Fix.** Every view takes the same lull, and dates it by what had begun by then. `TestALaterFaultMovesNoRangeToALaterLull` shows it.

A later crash or clock step still widens an earlier range, often by tens of milliseconds. The monitor's doubt rightly reaches back to that tower's last report, since its events are the same wherever in that time the step came.
The range still holds the truth, and the estimate goes by the true states there, so that can cost a winner but names no wrong one.

## In `live` it is a limit

Take two runs with one trace, in which a crash strikes 2 ms into a lull. Left alone, one would have stayed calm. In the other, a message would have been slow, and a hop would have made a conflict.
Only the first had converged, and the delay that tells them apart never happened. So the range must hold both, and a later fault can move the estimate or take away a winner.

A second reader agreed with this limit, with the wider range after a later crash, and with the changes to the tests above.
