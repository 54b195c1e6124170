# A shard applied a change of rules before its stated time

An independent test that checked a record of requests found it, and so did one of several shards. With one shard's senders cut off, their
backlog was judged by the new rules from long before the time that `rules apply` gave: false `clear` and false `proven`.

Each shard dated the change by what it had itself decided, and the answer gave the latest of those dates. Shard 0 now dates it once.
Asking the others for their progress is not enough, since they decide more before the change reaches them. So each first commits a *hold*, which
stops its judging, and then says how far it has come. The hold ends with the change, or after 3 s.

`TestAShardThatIsBehindAppliesAChangeFromTheStatedTime` and `TestAHeldShardCanApplyAChangeFromTheFloorThatItGave` show it.

A change now delays verdicts by about three commits, and by up to a second while some shard has no quorum. A shard that cannot be reached, and
has published beyond the date, still applies the change later.
