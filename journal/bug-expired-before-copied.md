# A home forgets what another shard has yet to copy (open)

The project's own record had it. A shard that is down for longer than `--retain`, or than the home's disk budget lasts, cannot copy what has expired meanwhile.
A process that is still there gives a `gap`. One that came and went gives no verdict at all, so its violations with that shard's processes are missed in silence.

A cure needs each home to log how far each importer has read. It must then either keep history for an absent shard, which fills its own budget, or tell that shard which time it lost. Neither was built.

`TestAShardThatWasAwayLearnsOfAProcessThatCameAndWent` shows it, as an expected failure.
