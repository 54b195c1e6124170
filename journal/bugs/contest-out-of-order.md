# `RULE/via/NAME` went back in time when a name's old holder is noticed

A tester's record check found it. A process froze and was sealed. Its replacement got through late, so `r/via/a` had a violation from 3 s. The first then thawed, and `r/via/a` got a `gap` from 2 s. Both verdicts are true, and only their order breaks P4. 29ccf4dc has it too.

**Cause.** `doubtAgain` takes another name only while a late predicate of that name is running. One that has finished has left no record of how far it got.

**Test.** `TestAContestAfterALateViolationKeepsItsNameInOrder`.

**Tried, and not kept.** To publish every contest under `RULE/via/NAME/contested` takes one line, and passes the test. But it renames a verdict which the manual documents, and an outside check of contests looks for that name.
The new judge names all late verdicts by one mechanism, so users would have met two renamings.

**Ended** with the new judge, where each late contest has a name of its own, `RULE/via/NAME/contest-SHARD-N`. The contract no longer fixes what follows `RULE/via/`.
