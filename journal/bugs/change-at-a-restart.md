# A change of rules that met a restart was dated without the other shards

**Found by** an independent test of the core.

**How it showed.** A change was being retried while all nodes started. It was dated at about the crash, and other shards judged up to 3 s of their backlog by the old rules, in 7 of 8 tries.

**Cause.** Only the shards that had answered the survey were held. The survey failed at once while they were starting, and they were serving by the time that shard 0 could date the change.

**Fix.** That of [the dropped hold](hold-dropped.md): every shard is held, just before the date is chosen.

**Test.** `TestAChangeIsDatedAfterAllThatAShardPublishedAsBothRestart`.
