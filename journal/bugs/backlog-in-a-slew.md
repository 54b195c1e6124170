# A Go sender's backlog was in doubt while the cluster's time ran slow

**Found** while [the cluster's time](../decisions/cluster-time.md) was built, and forced again on a real node that had begun an hour fast.

**How it shows.** One of a pair was cut off for 8 s. That time was `uncertain: skew`, and 18 of 60 violations were reported. With no slew, all 60 were proven. No time is wrongly `clear`.

**Cause.** A frame has one date, and the backlog's spans the whole outage. The slew moves its ends by a twelfth of that, so its labels cannot be set beside its partner's.

**Left to try.** Date each event of a frame by the slew's rate, which needs the slew's start and end in the entry. Or have the SDK cut its frames in an outage. No fix has been tried.
Merely to lift the doubt would give false `clear`, since the sweep pairs events by their labels.

**Test.** `TestABacklogInASlewIsJudged` was expected to fail.

## Ended by the new judge

At first it found only the violations within 500 ms by their labels: 8 of 63, with a cut of a minute. There are two fixes.

| Fix | Why the other is not enough |
|---|---|
| While the time slews, each event of a coarse frame is dated a twelfth of its distance from the one before. | Earlier releases' clients cut no frames. |
| The SDK cuts a frame that has been open for a second. | The judge does not know when a slew began or ended. A second keeps that error to 83 ms, well within the search. |

**What remains** needs both: an earlier release's client, and a slew that begins or ends within a cut of over about 5 s. That time is `uncertain`.

**Tests.** `TestABacklogInASlewIsJudged`, now in `core/clock`, proves all 63. `TestABacklogIsCutIntoSeconds`.
