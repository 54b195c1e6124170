# `watch --after now`, started in an outage, missed the violations of the recovery

An independent test of the clients found it: 3 or 4 of 20 watches never showed a violation that was sent 12 s after they began.

A node with no quorum refused `after=now`. The client kept asking for `now`, which so came to mean a moment after the backlog was judged.

A follower that takes progress lines is now given its place at once, by the furthest replica that answers. No replica is past its shard's end, so nothing is skipped.
A node that is cut off may give a place that is earlier than the true one. Other readers still get a 503.

`TestAFollowerFromNowIsGivenItsPlaceInAnOutage` shows it.

At first a node that was starting gave a place too. It had not replayed its log, so the watch got every old verdict, or 410 if any had expired, as an independent test of the fix found.
Such a node now waits to catch up, as it did before. `TestANodeThatStartsWithoutAQuorumDoesNotSayWhatNowIs` shows it. That left [now-while-starting](now-while-starting.md).
