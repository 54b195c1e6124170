# A violation was reported twice if an upgrade fell in a member's silence

A tester found it, from 29ccf4dc. A count's violation had been reported, and ended while a member was silent. When that member returned, it came again under `RULE/via/MEMBER`, and the alert counted 2.

**Cause.** A retrial knows what is published by the rule's marks of its newest witnesses. Earlier releases' checkpoints have none. The handover's fence did not help, since it knows only the verdicts after the checkpoint.

**Fix.** A machine that opens such a checkpoint makes the marks from the saved verdicts. That serves every `all` rule, and every earlier release.

| Considered | Why not |
|---|---|
| Presume that a witness which began before the silence was published | The rule's own search may have cited another, and this one would be lost. |
| Read all the kept verdicts | They may be gigabytes, and a rehearsal opens many checkpoints. |

**Cost.** With any `all` rule, each opening of an earlier release's checkpoint reads up to 32 MiB of verdicts, and fails on damage there until that is repaired.

`TestAWitnessThatTheLastReleasePublishedIsNotReportedAgain` shows it, on checkpoints that 29ccf4dc wrote.

**Still open.** A witness is repeated once if its verdict lies before those 32 MiB, has expired, or is of an earlier version of its rule. None is lost. `TestAWitnessThatTheLastReleasePublishedLongAgoIsNotReportedAgain` is expected to fail.
Left to try: mark a witness that still stands from the checkpoint itself, and find an older one through the index by time.

**[The new judge](../decisions/taking-over-from-the-old-judge.md) does not repeat it,** since it drops what the old one was done with. The test now requires that. It is still repeated if the member returns while the bridge serves, and the bridge cannot be changed.

## For users

An earlier release reported an `all` rule's violation over 32 MiB of verdicts ago, it ends while a member is silent, and that member returns while the bridge serves. It is reported once more, under `RULE/via/MEMBER`.
