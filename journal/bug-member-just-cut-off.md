# A rule with its full `size` misses a member whose shard was just cut off (open)

It was found by reading, while such rules were made to wait for the copies from other shards. The word that those are up to date lasts 3 s.
An extra member whose first event is saved in another shard, and not yet copied, counts in that time as one that has yet to report. An outage of the others is then `proven` without it.

Waiting for a fresh word before each verdict would cure it, and delay every verdict of such a rule by up to a second, though `size` is there to make them come at once. That was not built.

`TestAGroupOfItsFullSizeWaitsForAShardThatWasJustCutOff` shows it, as an expected failure.
