# A restarted replica judges a count otherwise, and the shard stops

**Found by** an independent test of the core under faults.

**How it showed.** A count over a pattern, whose members come and go. One node had been restarted, and another was down. A member was cut off for 14 s and returned. Both nodes logged `this replica's verdicts differ`, and every request got 503.

**Cause.** A count's roll lists the members that its main pass can meet. It was declared a cache, and was in no checkpoint. A restored replica called it anew, and from then on dropped leavers at other times than its peers.
`followsEnd` looked only at the roll, so one replica called a late witness an extension, and the other a new violation. A pause at a change of rules differed in the same way.

**Fix.** The roll is saved, so none of its eleven readers can differ. A late witness also looks at leavers that have dropped off it, which ended 27 repeats in the test's story.

**The kind.** The list of harmless fields rested on reading. Now the rig of the judge's tests runs a twin, which gets the same calls and is restored from its own checkpoint every few steps (`testbed/coretest/twin.go`).
It compares verdicts, admissions, progress, the needs that decide expiry, and checkpoints. Its pauses grow, since this cache only drifted after seconds of log time.

| Twins | Time of the judge's short tests |
|---|---|
| None | 1 |
| For every judge | About 3 |
| **For a test's first two judges, and every fifth** | About 1.7 |

**What the twin did not find.** With a twin for every judge, all the existing tests passed, this bug included: none had short jobs for 20 s beside a member that was cut off. It failed once the tester's story was written down. So it guards only the states that some test reaches.

**Test.** `TestWhatFollowsALeaversEndIsReportedOnceWheneverTheJudgeRestarts`.
