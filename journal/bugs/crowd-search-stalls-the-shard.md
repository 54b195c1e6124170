# One search of an `all` rule stalled its shard for seconds

The project's own benchmark showed it: under `paused --network`, nearly every verdict was 10 s late, also those of the rule over neighbours, and one core in two was idle. It had been put down to a lack of cores.

Under wide bounds only messages rule a crowd's intervals out. Each time that one gave way, the search judged all 600 again, and nothing could stop it before its end. One search made 764 such passes, in 10 to 12 s.
Meanwhile no other rule was judged, and no late frame was acknowledged.

A crowd's search now tests each end against each start once, as a small group's did, and does not repeat those walks when it judges the witness. It can stop between two ends, and the checkpoint holds how far it has come.
Its walks count for four times as much, which is nearer to what they take. `TestASearchAmongACrowdTakesShortTurns` shows it. The verdicts of 72 seeded loads were the same before and after, with a restore after each step.

At 300,000 changes a second on nodes of two cores, 3,332 violations were over 10 s late, where 184,021 had been. What is left is [a lack of cores](late-under-load.md).

**Failed attempt.** To test each pair once, with no way to stop, left searches of 2.5 s, and the other rule as late as before.

**Cost and limits.** Such a rule gets fewer walks for its credit. A search that has stopped adds about 10 bytes a member to a checkpoint. One turn still compares a witness's ends with its starts by their clocks,
and makes all the walks that pass a missing relay or follow a restart.
