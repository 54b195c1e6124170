# A shard that cannot reach shard 0 applies a change late (open)

It was found while changes of rules were made to apply at one date in all shards. A shard that has its quorum goes on judging when shard 0 is out of reach. If it has missed a change,
it publishes past that change's date by the old rules. Verdicts are never withdrawn, so it applies the change only from where it has come to.

Either that shard must stop whenever shard 0 is away, or a change must be refused whenever any shard is. Each gives up a promise that one shard's outage delays only what needs it, so neither was built.

`TestAShardThatGoesOnWithoutTheFirstAppliesAChangeFromItsDate` shows it, as an expected failure.
