# A creeping clock under a false offset gave a false `clear`

[The sixth check](../measurements/sixth-check.md#clocks) saw this in one run of six, and only guessed at the cause. It was still listed as open.

It had been found and fixed since: a stall made the sender post several events in a frame, whose last was too far ahead to count as a small lead, and whose first was not far enough to count as a leap.
[The work on stalls](../decisions/clock-doubt.md#stalls) tells how. `TestNoStallAcquitsAClockThatCreepsAhead` sweeps single stalls over that clock, and `TestStallsAcquitNoClock` draws random ones. Nothing more was changed.
