# Open: a Go sender's backlog is in doubt while the cluster's time runs slow

**Found** while [the cluster's time](cluster-time.md) was built, and forced again on a real node that had begun an hour fast.

**How it shows.** One of a pair was cut off for 8 s. That time was `uncertain: skew`, and 18 of 60 violations were reported. With no slew, all 60 were proven. No time is wrongly `clear`.

**Cause.** A frame has one date, and the backlog's spans the whole outage. The slew moves its ends by a twelfth of that, so its labels cannot be set beside its partner's.

**Left to try.** Date each event of a frame by the slew's rate, which needs the slew's start and end in the entry. Or have the SDK cut its frames in an outage. No fix has been tried.
Merely to lift the doubt would give false `clear`, since the sweep pairs events by their labels.

**Test.** `TestABacklogInASlewIsJudged` is expected to fail.
