# A process past a group's limit was acknowledged, and half judged

An independent test of the judge found it, with 50,000 members on two shards. A new member's home had room, and saved it. The shard that
owned its other pairs had none, and dropped the copy.

Only a process's home now refuses it for lack of room. `TestAFullGroupTakesWhatAnotherShardHasSaved` shows it.

The cost is that on several shards a group can grow past 50,000, until each home finds it full.
