# A large group's violation had no end after a change of rules

**Found** by running `truetime.Draw` with `LargeGroup: 1`, which no test does. Seeds 33, 85, 240 and 619, of the first 700, give "violated for too long".
In all four, the rule changes during a violation, and a member joins within the next second.

**Cause.** A large group's predicate names those who will join within a second. The old version of the rule ends its predicate only if the members differ at the change itself (`appendNames` in `counts/group.go`).
They do not, so it leaves the predicate for the new version to go on with. But that begins with a name that already has the joiner. The old name gets no further verdict.

In seed 240 the rule changes at 3,600 ms, and w1 joins at 4,250. The violation of `w0 w2` at 2,700 is the last verdict of that name. `w0 w1 w2` is `clear` from 9,600.

**Why it is no limit.** Each witness is true. But a predicate's verdicts leave no holes, so readers take it for violated until its next one. The contract's sentence on groups of over 64 allows only fewer proofs and shared doubts.
By the code, the index of the past keeps that stretch open. What `report`, `verdicts` and alerts then show was not run, and neither was the fifth release.

| Option | Outcome |
|---|---|
| **A version's first predicate names only the members at the change** | Chosen: one condition. It costs one more name for each change of rules. |
| The old version looks a second ahead too | Not built. It may not know of the joiner yet. |

**Test.** `TestAViolationEndsThoughAMemberJoinsJustAfterAChangeOfRules`, with 65 members and the default settings. `TestVerdictsAgreeWithTrueTime` now runs those four seeds, and a quarter of the rest, as large groups too. All five failed before.
