# A rule with its full `size` missed a member whose shard was just cut off

It was found by reading, while such rules were made to wait for the copies from other shards. The word that those were up to date lasted 3 s, and covered whatever was saved in that time.
An extra member whose first event another shard had saved, and not yet copied, counted as one that had yet to report. An outage of the others was then `proven` without it.
A replica that was behind could also give the word for its shard, and a member's return was missed in the same way.

The word is now about the past. The importer takes a roll of how many events each member has. Then every home answers a request behind a read barrier, and only then is the roll committed.
A search judges only the events in a committed roll, and only once a roll that was taken after it began is committed.

`TestAGroupOfItsFullSizeWaitsForAShardThatWasJustCutOff` shows it in the detector, and `TestAGroupOfItsFullSizeWaitsForAMemberBehindANewPartition` in a cluster.

The exact wait brought out another fault. A search that was held back at an earlier change of members did not yet wait for a later member, so that one was never sealed for its silence.
The patrol now looks at all the members of such a search (`TestASilentMemberLeavesThoughItsSearchWaitsForAnotherShard`).

On several shards such a rule's verdicts come about 0.2 s later. Its shard commits up to ten rolls a second, each with the names of the members that have saved more.
A read that waits for the verdicts asks each home twice.
