# Sustained overload stopped all alerts

An independent test of the connectors kept the judge behind, with default settings. `watch` got every violation, and the webhook got no message until the load stopped, 56 s later.
The second release alerted within 1.3 s. The [fix for a paused leader](alert-stale-leader.md) had brought this on.

A node counted as leading only while it was ready, which a backlog of 3 s ends, and a write that took 5 s ended its term too. A new term needed five waits in a row behind the judge before its first message, so it seldom got there.

A node now alerts for as long as it leads and serves, since its writes show a deposed one. A write may take 30 s (a test of the fix found that the node still cut it off at 5), and the two before a message, or after it, wait together.
`TestALeaderWhoseJudgeIsFarBehindStillAlerts` shows the writes, and `TestALeaderLeadsControlThoughABacklogEndsItsReadiness` the readiness.
Under overload a message still waits for the judge's backlog, up to twice.
