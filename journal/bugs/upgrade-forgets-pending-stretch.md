# An upgrade from the fifth release lost a stretch that was waiting out its `for`

**Found by** an independent test of upgrades. Under `for: 25s` and `--retain 4s`, a condition held for 28 s, and the nodes were upgraded after 19 of them. An `all` rule and a count gave only a `gap`. Each release alone proves the violation.

**Cause.** Both judges keep little more than a stretch's start, so that its events may expire. The new one rebuilt the stretch from the events, and so measured it from the first that were kept.

**Fix.** The takeover reads the time of each stretch that was still too short. A stretch that the new judge finds within that time counts it towards `for`.

**What differs from a cluster that was not upgraded.** The violation is `possible`, unless its kept part alone proves it, and is dated by its first kept events. The time before those is a `gap`.
A proof would need the old judge's chain of clock readings, in a clock model that is gone. The sixth release's stretches are carried over whole.

**Test.** `TestAStretchOutlastsItsFirstEventsAndAnUpgradeFromTheFifthRelease`, with states that keep changing, and a stretch that ends just short.
