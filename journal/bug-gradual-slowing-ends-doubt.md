# A path that slowed gradually cleared a skewed clock

**Found by** following a lead from an independent test of the clocks, in which a clock 8 ms fast flickered to `clear` on a busy machine.

**How it showed.** A clock was 7 ms fast and finely measured. Its path became 15 ms slower over 3 s. On real processes, 17 of 20 later violations lay in `clear` time.

**Cause.** Any range no wider than epsilon replaced the belief about a faulty clock, even one that had only widened. The last of those, 4.5 to 9.5 ms, no longer showed the skew, and was kept for good.

**Fix.** A wider range replaces the belief only if both its ends have moved (`belief.accountsFor`). All 20 are then `uncertain`.

**Test.** `TestAPathThatSlowsGraduallyEndsNoDoubt`.
