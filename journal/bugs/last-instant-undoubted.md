# An `all` rule judged a skewed member's last event

The oracle found it on new seeds (`measured` 50083, 51322 and 51950). A member of a pattern's group had a clock that was 15 ms off, and closed. All its time was `uncertain`, but for its last event, at which a violation was reported.

A clock counted from its first event up to its last, and the next run of events covered the moment of that one. After a process's last event there is no next run. A clock now counts at its last event too.
`TestASkewedClockIsDoubtedAtItsLastEventToo` shows it. It costs nothing.
