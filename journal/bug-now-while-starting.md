# `watch --after now`, begun while every node is starting, can miss the first violations

This is what remains of [a watch that began in an outage](bug-watch-now-in-outage.md), which an independent test of the clients found.

A replica that has not caught up does not know where its shard's verdicts end, so its node gives no place for `now`. The client asks again, and is placed once a node is ready, after whatever has been decided by then.

Giving the starting replica's own end was tried, and undone: every old verdict came as new, or the watch ended with 410. That was worse, and it happened at every start.
Not tried: a replica could note its end when it has replayed what it had on disk, and the client could say how long it has been asking.

`TestAFollowerFromNowMissesNothingThatAStartingNodeDecides` shows it.
