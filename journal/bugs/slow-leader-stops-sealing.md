# One slow leader stopped all sealing

An independent test of the core gave the leader of the only shard one core, under a load that the other two nodes held. With `max_silence: 3s`, a dead member of an `all` rule was not sealed after 18 s, so an outage went unreported.
`status` called the dead process `clock_stuck`.

A leader whose judge is far behind [counts no silence](overload-counts-as-silence.md). It should hand over, but that duty began only once there were two shards.
And a stall moved on the time at which each process was last heard, but not the time at which its clock last moved, so a silent one seemed to be sending.

The only shard's leader now hands over too, once another replica is 0.3 s ahead, and a stall moves both times.
`TestTheLeaderOfTheOnlyShardHandsOverOnceOthersOutpaceIt` and `TestAStallMakesNoSilentProcessSeemToBeSending` show the two.

The cost: each handover stops the shard for three round trips.
