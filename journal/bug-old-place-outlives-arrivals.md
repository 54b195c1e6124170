# A clock kept the place where it was last measured, against its arrivals

The oracle found this in [its weathers](oracle-weather.md). Two measured clocks were both 400 ms slow. One process restarted unmeasured, and its clock was then set right, with no `step`. The pair stayed `clear`.

An unmeasured incarnation inherits its clock's last place. Arrivals counted against it only if they put the clock ahead of the cluster's time, though they had shown that it was no longer behind.

A frame that arrives too soon for the old place now raises that place, at most to the cluster's time. `TestArrivalsShowThatAClockHasLeftThePlaceWhereItWasMeasured` shows it. The verdicts' times still follow the old place.
