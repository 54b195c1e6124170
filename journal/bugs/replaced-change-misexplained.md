# Fixed: `explain` used the wrong rules where a replaced change had applied

**Found by** reading, and first taken for a race of milliseconds. It is as long as a shard is late.

**How it showed.** A pending change is replaced, but one shard hears of that only after the date. It has judged by the replaced version meanwhile.
Its list of versions said that a replaced one never applies, so `explain` tried those verdicts against the version before.

**Fix.** The shard keeps how far it had applied the replaced version, and gives that with its other delays. A node of the fifth release ignores the new entry.

**Test.** `TestAShardThatHearsLateOfAReplacementKnowsWhichVersionItApplied`, with the replacement dated before the other, after it and passed, and yet to come.
