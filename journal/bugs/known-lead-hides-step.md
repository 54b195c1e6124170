# A lead that a clock was known to have hid its steps

The oracle found this in [its weathers](../decisions/oracle-weather.md), as a stall in `clocks` 83012. It also gave false proofs, on real processes.
The nodes were 3 s slow, and a measured sender restarted unmeasured and reported a step of −400 ms. All six pairs of states that never overlapped were `proven`, and all six true violations were `clear`. The second release called them all `uncertain`.

A clock's best lead is kept with its known error taken out. `arrivals.mended` compared that with a lead that still had the error, so the first frame after any step back seemed to have made up for it.
The clock was then corrected by its old place. After a step of an hour, its labels lagged by that much.

The known error is now taken out of both. `noteStretch` had the same mistake: every reading of such a clock passed for a leap, so a step forward inside a frame counted only from the next one.
`TestAKnownLeadHidesNoStep` shows both, and `TestAClockThatReturnsToItsKnownLeadIsTrustedAgain` that the doubt ends.

The cost: if such a clock goes back by over 1 s and returns, both unreported, it stays `uncertain` until it is measured.
