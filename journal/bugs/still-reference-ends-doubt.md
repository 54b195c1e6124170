# A node whose clock stood still ended the doubt about a slow process

**Found by** an independent test's random clock and node faults, on real nodes.

**How it showed.** A measured sender slewed up to 100 ms slow. Meanwhile the node that measured it and its partner went on running with frozen clocks, for 2 s. Parts of that time were `clear`,
and 13 true violations were missed.

**Cause.** Such a node's bounds are very wide, and the cluster's time gains on its reference by 10 ms at each probe. `belief.relabel` took each gain for a possible jump of the cluster's time, and
widened what was known of the good partner until it overlapped the bad clock.

**Fix.** The belief keeps what the reference read at the last arrival. If that has not advanced, a small gain moves no clock.

**Test.** `TestAReferenceThatStandsStillEndsNoDoubt`. On the saved events of the run, the doubt is now unbroken until the clock is right.

**Cost.** Just as a node's clock freezes, it can misplace a good clock by up to 10 ms. That doubt now lasts until the next narrow measurement too. With a node that froze three times for 2 s, a good pair had 1.3 s of it, where it had 0.4 s.
