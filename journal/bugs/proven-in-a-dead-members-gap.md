# An outage was proven again inside a dead member's gap

An independent test of the core found it, on good clocks and one node. A member of an `all` rule over a pattern died during a violation, was retired, and restarted over a slow path.
The violation was then published again every 100 ms of the gap, as `proven`. The second release has it too.

The search took an interval to go on unless a break followed it or its process was closed. While a restart's first frames are held, neither is so.

An interval now outlasts its last event only if a ready event follows with no break. `TestADeadMembersLastStateDoesNotOutlastItWhileItsRestartIsHeld` shows it.
The other uses of `Track.Closed` were read for the same mistake. A held restart there only makes a predicate wait, keeps history longer, or leaves an `end` null.
