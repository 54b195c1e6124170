# A clock that began wrong stayed in doubt after a later step

**Found by** an independent test of the clocks, on real processes.

**How it showed.** The nodes were 50 ms fast. A measured clock began an hour fast and was set right. Later it stepped by 12 ms and was slewed back. Its pairs stayed `uncertain`.

**Cause.** A step ends at the cluster's time or at the clock's usual place. The first was wrong, and the second was still an hour ahead.

**Fix.** The belief keeps where a large step set the clock. Later steps end when both ends of a measurement are back there, if they were greater than its width. The large step still counts as it did.
`TestAClockThatBeganWrongCanReturnToWhereItWasSet` shows it.
