# Open: members that close late together swamp their shards

`skewmon verify --seed 880303 --duration 5m --towers 330 --rate 10 --node-arg=--shards=3` found it, with all nodes and the load on four busy cores.
After its second `dead-member` fault, the other 6,599 members closed at once. Two minutes later no replica of any shard was up to date, and the judges were 26 to 79 s behind.
Each node took 2 to 3 GB, and one spent two thirds of its time collecting garbage. The run was stopped there, so it is not known when it would have recovered.

Lack of cores was the first guess. But two shards had each stored 1.1M `skew` verdicts for that group, whose members all read one clock.
A replay of the log showed why. A member's bounds had been under 1 ms wide, and those of its last frame reached 25 ms below zero.
That [looks like a freeze](bug-close-on-slowed-path.md), and no later measurement can refute it, so its time since the heartbeat before is in doubt.
The doubt is right, but it is stored as about three spans for each of the member's pairs. A host that closes thousands of members is likely to be late with many.

The rule for late closes is in ddd3f41 too. On one shard, with another seed, no close had been doubted after three such faults.

| Option | Why it is not built yet |
|---|---|
| Store one member's doubt once for all its pairs, as a group's clear spans are | It removes the cause, and would serve gaps too. It changes the verdict log and its readers. |
| Trust a last frame whose `Checked` follows the frame before | The clock may have frozen after that. |
| Let the SDK close its members a few at a time | It helps only those that share a client, and not if the path is what is slow. |

`TestMembersThatCloseLateTogetherCostByTheirNumber` shows it: 30 members get 1,305 such verdicts, and none if their closes are prompt.
