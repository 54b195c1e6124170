# Fixed: a failover of 50 ms violated `for: 4s`

A tester found it, at 29ccf4dc. The leader of a pattern closed, another took over, and `no-leader` was a likely violation.

A stretch's possible length was measured from the starts of its intervals. The followers' had begun long before the leader left. A stretch that begins with a leaving is now also measured from its own start.

`TestAGroupsVerdictsAgreeWithTrueTime` shows it. It found a second false alarm of the kind: a count's member that returned from a silence widened the stretch's start by an event of long ago.
