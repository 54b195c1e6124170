# A restored holder that could not reach the newer nodes lost acknowledged events

**Found by** reading, as what [an earlier fix](late-archive-loses-events.md) left. It was thought to need a cut within about a second. A cut that is there from the start shows it in 6 runs of 6.

**How it showed.** Archives from either side of a split are started after `trust-disk`. One of the older nodes cannot dial the newer ones. It acknowledged one or two events of each process of the child shard, and none was kept.

**Cause.** A holder takes the newer roster only once its fellows have been told of it, on the ground that they then stop. But one that cannot rule on the roster puts that off, and goes on saving, since the newer nodes may never be back. So being told promised nothing.

**Fix.** The holder now asks its fellows for a pledge. One that has given it acknowledges nothing until it has ruled, whoever it can reach.

**Cost.** It saves nothing for as long as it is cut off, or until it restarts. An earlier release does not know the call, so such archives are joined only once all the holders run this one.

**Wrong guess.** The first test counted the events in all, and found more than were acknowledged: the child's archive had others under the same numbers. It needed a new incarnation.

**Test.** `TestAHolderThatCannotReachTheNewerNodesAcknowledgesNothingThatTheChildLacks`.
