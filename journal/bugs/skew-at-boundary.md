# An outage was proven beside a skewed joiner or leaver

**Found by** an independent test of the core.

**How it showed.** A third member served throughout an outage of the other two. Its clock was 300 ms fast and it had just joined, or 300 ms slow and it then left.
The cluster knew of the skew, by arrivals, bounds or an early message, and called that member's own time `uncertain`. It still published the others' outage as `proven`.

**Cause.** The margin at a [change of members](outage-before-leaving.md) was capped at four epsilons, whatever the evidence.

**The fix** (`boundary_skew.go`). A proof clears the whole range of both sides' bounds. A joiner whose frames arrive early counts from twice that lead before its label, and one that a member has heard of counts at once.
A leaver that was in doubt counts until its last event arrived, or for 5 s if a trace does not say when that was.
`TestNoOutageIsProvenBeforeAJoiningThatSkewMayHaveDelayed` and `TestAnOutageIsProvenOnlyIfItOutlastsALeavingThatSkewMayHaveHastened` show it.

**Cost.** An outage that begins in that time is reported once it has outlasted it, or as `possible` if it ends sooner.

A joining still counts only once it is saved: a rule that has its `size` does not wait for a further member on a slow path.
