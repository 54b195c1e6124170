# A clock kept the place where it was last measured, against its arrivals

The oracle found this in [its weathers](../decisions/oracle-weather.md). Two measured clocks were both 400 ms slow. One process restarted unmeasured, and its clock was then set right, with no `step`. The pair stayed `clear`.

An unmeasured incarnation inherits its clock's last place. Arrivals counted against it only if they put the clock ahead of the cluster's time, though they had shown that it was no longer behind.

A frame that arrives too soon for the old place now raises that place, at most to the cluster's time. `TestArrivalsShowThatAClockHasLeftThePlaceWhereItWasMeasured` shows it.

An independent test of that fix found that the verdicts' times still followed the old place, which kept a good clock in doubt for good. They now move with it, if it was within 1 s.
`TestAClockThatArrivalsShowToBeRightIsTrustedAgain` shows that. Two of its cases stay `uncertain`, since a bad clock leaves the same arrivals. The manual lists them: a path that takes over epsilon, and a place that was ahead.
