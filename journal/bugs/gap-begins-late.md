# A gap began late on a clock that had caught up

The oracle found it. A clock stepped back 65 ms and was set right with no report, on a slow path. Its process then crashed, and up to 26 ms of its silence was `clear`.
That was first written down as a limit of wide bounds, which an independent check rejected: the brief says that silence is never clear.

A wide range moves a clock's correction no further than it demands. That left this clock's events at the latest time that the range allowed.
A clock that has left its last correction behind, and that the range allows to be right, is now dated by its readings. `TestAGapBeginsAtTheReadingOfAClockThatHasCaughtUp` shows it.
A second check noted that the gap before a restart then also ends at the reading, which may be the early end of the range. That is how every clock with wide bounds is dated, and it rests on the declared epsilon.
