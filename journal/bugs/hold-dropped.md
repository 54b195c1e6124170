# One cut link dated a change before time that a shard had published

**Found by** an independent test of the core.

**How it showed.** A link failed just before a change of rules, and the node that dated the change lost another shard's leader. That shard went on to call up to 0.3 s past the date `clear`, by the old rules.

**Cause.** A replica that could not commit the hold answered with its own stale floor, as if it had. So no other replica was asked. A shard that had missed the survey was not held at all.

**Fix.** A hold that is not committed is an error, and the next replica is asked. Every shard is held. If one cannot be, but has a sound replica, the change tries again, and fails when its time is up.

**Test.** `TestAChangeIsDatedAfterAllThatAShardPublishedBehindACutLink`.

**Cost.** While a shard is down, each change takes a second longer, and the others' verdicts wait for that second.
