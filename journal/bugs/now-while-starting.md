# `watch --after now`, begun while every node was starting, missed the first violations

This is what remained of [a watch that began in an outage](watch-now-in-outage.md), which an independent test of the clients found.

**Cause.** A node that is down or has not caught up gives no place for `now`. The client asked again, and was placed once a node was ready, after whatever had been decided by then.

**Tried and undone:** giving the starting replica's own end. Every old verdict came as new, or the watch ended with 410, at every start.

**Fix.** A replica notes the last verdict that follows from the committed entries on its own disk. A client that asks again says how long it has `waited`. Replicas that started within that time answer with the noted verdict, and the furthest answer counts.
The saved commit index would not do, since it can be 10 s old after a crash.

`TestAFollowerFromNowMissesNothingThatStartingNodesDecide` shows it, on crashed disks: the follower gets every new verdict and no old one.

A test of the fix showed that a replica which had outlived the outage still gave its present end. Replicas now also note their end as they go (`TestAFollowerFromNowMissesNothingThatASurvivorThenDecides`).

**Cost.** A node of an earlier release refuses `waited`. One look at the verdicts' bounds for each replayed entry.
