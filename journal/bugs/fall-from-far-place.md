# Verdicts lag after a clock far from the cluster's time goes back

The oracle found this in [its weathers](../decisions/oracle-weather.md), in `foul` 83117. An unmeasured clock was 3 s ahead, went back an hour, and returned, both unreported. Its verdicts stopped. Real processes of the second release do the same.

The fall was taken to undo the clock's lead, and was not kept. The return then counted as a leap of an hour, which was taken off every later label.
A leap now leaves out what only makes up for fallen labels. `TestVerdictsGoOnAfterAFastClockGoesBackAndReturns` shows it.

## A clock that was once measured

The same lag remained for a clock that was last measured far from the cluster's time, and had restarted unmeasured.

| Case | Cause | Fix |
|---|---|---|
| It goes back and returns, both unreported. | Its correction fell to zero, so its old lead passed for a leap of an hour. | The correction comes back with the clock. |
| It overshoots. | The leap added the hour that the fall had never taken off. | It adds no more than puts the clock at its new place. |
| It goes back with no `step`, and its `offset` says so. | The measurement rejects its offsets, so nothing corrected its labels. | An offset that follows the fall lowers the correction, but dates no event after its arrival. |
| It reports both steps, and offsets. | A step widened the offset until the measurement no longer rejected it, and the labels changed over to it. | The offset is compared as the step has moved it. |

`TestVerdictsGoOnAfterAClockFallsFromAFarPlace` shows each. On real processes, the first and third had no verdict for any of 20 later violations. These are now `proven` in the first, and `uncertain` in the third, whose clock is still wrong.
