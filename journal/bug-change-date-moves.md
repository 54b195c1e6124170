# Open: a change of rules can get another date at an upgrade

A tester showed it at 29ccf4dc. All nodes died just as a change was answered, and came back on the next release. The date moved by up to 23 ms, also to before published verdicts of the old rule.

The date depends on how far the judge had got, and only the checkpoint that follows records it. Not yet tried: to commit the date in an entry of its own before anyone is told of it.
That would end [the wait for an old node](bug-shard-waits-for-old-node.md) after a change too, but only in upgrades from a release that writes such entries.

`TestAChangeOfRulesThatNoCheckpointHasKeepsItsDateUnderTheNextJudge` is expected to fail.
