# A retired sender that lived on told of a loss where there was none

**Found by** `TestNumberedRunsAreComparedByTheNumbersThatTheyWereGiven`, which failed in 2 of 24 runs. A Go process of incarnation 2 saved its one state, and was retired at once.
It went on as 7, after four refusals, and its status had `ErrSealed`.

**Cause.** A silence is counted in ticks, so a retirement can close time up to a tick ahead. The process's next first events lie in that time, and each is refused as too old.
After the first refusal the SDK begins again with the state in force. At the second it took that repeated state for a report, and counted it as lost. The Python client did the same.

**Fix.** A first event that only repeats a state is no report. `TestAStateThatIsOnlyRepeatedIsNoLoss`, and its twin in Python, force four refusals. Both failed before.

**The numbers are still skipped, and that is no fault.** This file first said that a later run with the number 3 would be taken for the older. That was wrong: runs are compared by the numbers that they were given, which is what that test shows.
The docs promise "a new incarnation", and name no number.

| Not chosen | Why |
|---|---|
| Keep the number of an incarnation that has saved nothing | Its second frame may still be on its way through another node, and would be saved after the new first one. Stamps and `LastState` have also given out its events' names. |
| Close no time ahead at a retirement | A heartbeat that is on its way is too old all the same, and so is one from before any other seal. |

**The test** demanded the very next number. It now demands a higher one, and also that no loss is told, which it did not before. It passed 40 runs of 40.
