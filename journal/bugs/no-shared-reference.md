# Epsilon proved overlaps against the bounds of clocks that shared no reference

**Found by** an independent test of the clocks, from two seeds of its fuzzer.

**How it showed.** One node's clock drifted by 0.2%, or stood still, so it gave bounds only against itself. A sender 15 ms slow on a 30 ms path to it got 39 false `proven` in 40 trials against a sender at another node. Each had a negative `overlap_ns`.

**Cause.** `Compare` called two measured clocks with no common reference `Incomparable`, which means that epsilon decides. Wide bounds on a common reference withhold that proof.

**Fix.** Such clocks are `Unsure` unless their ranges against the cluster's time also put the one event later. Those ranges rest on estimates, so they only withhold a proof, and never give one.

`TestEpsilonProvesNothingAgainstBoundsOnDifferentReferences` shows it. **Cost:** such a pair needs an overlap as long as its bounds are wide, like any other.
