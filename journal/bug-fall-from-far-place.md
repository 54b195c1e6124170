# Verdicts lag after a clock far from the cluster's time goes back

The oracle found this in [its weathers](oracle-weather.md), in `foul` 83117. An unmeasured clock was 3 s ahead, went back an hour, and returned, both unreported. Its verdicts stopped. Real processes of the second release do the same.

The fall was taken to undo the clock's lead, and was not kept. The return then counted as a leap of an hour, which was taken off every later label.
A leap now leaves out what only makes up for fallen labels. `TestVerdictsGoOnAfterAFastClockGoesBackAndReturns` shows it.

## Left open

Two cases remain, of a clock that was last measured over 1 s from the cluster's time, and has restarted unmeasured. `TestVerdictsGoOnAfterAClockFallsFromAFarPlace` shows both. Neither was tried on real processes.

| Case | Cause |
|---|---|
| It goes back by more than it was ahead, and returns, both unreported. | `takeStep` lowers its correction only to zero, and the return adds all of the hour. |
| It goes back with no `step`, and its `offset` says so, under wrong nodes. | By reading, the measurement still rejects its offsets, so nothing corrects its labels. |

No fix was built. The correction would have to follow an unreported step back, whose size is only a guess, and labels that are too late hide what follows.
