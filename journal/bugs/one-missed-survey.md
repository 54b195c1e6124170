# One missed survey made a running judge count as gone

**Found by** CI, where `TestAJudgeGoesUncheckedOnlyBesideAnotherReleaseAndSaysSo` gave up waiting for a copy, and traced by a review of the design.

**How it showed.** After a handover, a wiped replica took the shard over alone while the new judge ran on another node. That one then had to copy from it. The logs had `handed over ... judge=8` at two entries.
With the test's process stopped at random for up to 700 ms, it failed 12 times in 12.

**Cause.** A replica that has missed a handover may take over if all who took part in it are gone. It went by a single survey, whose answers must come within 500 ms.
A wrong first guess was that the test stops a node before the wiped one has caught up, and so leaves no leader.

**Fix.** A voter counts as gone only after it has missed 60 surveys in a row, which takes 3 s or more. Surveys are counted and not time, since the silence may be the asker's own pause.

**Cost.** If every replica with the new judge's state dies during an upgrade, the next takes over 3 s later than before.

| Not chosen | Why |
|---|---|
| Accept a quorum that answers | Two replicas that missed the handover could still take the shard from a third that runs. |
| The same wait before a judge saves verdicts unchecked | That ends at the next answer, and harms only if the judge errs in those 50 ms. The wait would hold up verdicts for 3 s in every rolling upgrade. |

**Test:** `TestAnHeirIsGoneOnlyAfterALongSilence`.
