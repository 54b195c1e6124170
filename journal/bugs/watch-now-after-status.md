# `watch --after now` missed 3 s of violations if its first node was frozen

An independent test of the clients found it: 5 of 10 were never shown.

**Cause.** It asked for a status first, to catch a wrong address, and that waits 3 s for each silent node. **Fix.** It now follows at once, and asks meanwhile.
`TestWatchTakesItsPlaceWithoutWaitingForAStatus` shows it. A silent node still puts off `now` by the follower's patience, 120 ms.

## A starting replica's word on `now`

The same test began a watch at a ready node, when all that was back of another shard was an empty replica. The watch took that replica's end for the shard's, and ended with 410 when the shard returned.
A replica that has not caught up now gives only a least place, past which expired verdicts are skipped.
`TestAFollowerFromNowOutlivesAnEmptyReplicasWordOnAShard` shows it.

That still gave it up to 100 old violations as new. An independent check rejected the claim that the manual allows this, since the second release gave none. A running read is now placed again when the shard returns, as of when it asked.
`TestAFollowerFromNowGetsOnlyNewVerdictsOfAShardThatWasAway` shows it. A cursor cannot hold that moment, so one from the meantime still gives old verdicts rather than skip any.
At first a replica remembered only its last 256 ticks, and a test of the fix lost 17 of 38 violations behind a partition of 35 s. Old ticks are now merged, and not dropped (`TestAnOutsetIsNeverLateAndNotMuchTooEarly`).
