# A lone node's short pause left a gap among right clocks

A tester found it at 3c558244, in 3 runs of 3. 29ccf4dc does not have it.

A lone node's clock stands for 20 ms, with an epsilon of 100 ms and a measured HTTP sender that posts every 3 s. Then 1.9 s become a `gap`. No violation is lost.

The next two batches get ranges 3 s wide. By the code they count as blind, so each violation turns the time before it into a gap.

**Cause.** The sender seems to have run fast, so its bounds use only the order of replies and arrivals. That is right for proofs, but the same range also dated its events.

**Fix.** At a lone node, such a frame is dated by the range between its two crossed ends, if that is within epsilon. It covers the clock before and after the pause. Only the wide range proves anything, as for any frame that is off time.
To let blind frames wait longer would only have moved the gap to rarer senders.

**Test.** `TestALoneNodesShortPauseLeavesEventsWellDated`. On a real node, the gap of 1.9 s is gone, and all 6 violations are still proven.

**Cost.** A sender whose clocks truly gain, while its trip slows by as much, is dated too late by that. So it would be if the slowing hid all of the gain. A pause of over epsilon still leaves the gap.
