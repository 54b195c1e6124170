# When the nodes' clocks are set back, judging stops for as long as the step

This bug is open. An independent test of the clocks ran nodes an hour fast, and set them right. The senders were measured and right. No verdict came after that.
If the nodes were fast only for a moment, the whole coming hour had been published as `clear`.

A measured event's label is its reading in the cluster's time, so it falls with that time. `writer.placeInTime` takes the fall for the process's clock going back, and waits until the old
labels are passed. It must, since a predicate's `from` may not decrease.

A trial had each node add every fall of the median to a carry, so that the cluster's time never fell. It passed the test on real nodes, but was not kept. Nodes would have to
save that time and agree on it, or the stall would only move to their next restart. Frames would have to hold the carry, or pairs of a measured and a plain sender would be `uncertain` for good. And
verdicts would stay an hour fast for ever, even after a fault of 3 s.

The other way, which was only designed, is to let labels fall, and to date violations at the last `from` until time has passed it. That has no lasting cost. But it leaves an hour with no spans, in which alerts could not resolve, and every
kind of predicate, retention and the dates of rules would have to go back in time.

`TestJudgingGoesOnWhenTheClustersTimeIsSetBack` shows it.
