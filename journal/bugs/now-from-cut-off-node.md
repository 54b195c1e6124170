# `watch --after now` gave old violations if its first node was cut off

An independent test of the clients found it: all 360 violations of a partition came as new, or the watch ended with 410. No release had this.

**Cause.** A node without a quorum [gives a place all the same](watch-now-in-outage.md), by its own stale replica. The client took that cursor to the other nodes.

**Fix.** Such a node marks its place as provisional. The client then goes on asking for `now`, with how long it has `waited`.

`TestAFollowerFromNowTakesNoOldPlaceFromANodeThatIsCutOff` shows it.

**Tried and undone:** marking the place also while a shard was down everywhere. A follower then kept no place in the others, and failed over with 410 or old verdicts (`TestAFollowerFromNowKeepsItsPlaceWhileAnotherShardIsDown`).

**Cost.** None measured. A follower that is still with that node when it is back in touch gets the earlier verdicts, as the docs say.
