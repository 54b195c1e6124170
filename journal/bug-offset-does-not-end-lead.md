# True offsets do not end the doubt at a slow cluster (open)

**Found by** an independent test of the clocks. It set the nodes 50 ms slow. Two plain senders gave true offsets, and one's requests took 35 ms. The pair stayed `uncertain`, though the docs said that offsets end that.

**Cause.** The quick sender's lead is set against twice the slow one's, whatever they report.

**A failed attempt.** If both reported offsets, the slower was allowed eight times its overrun. An independent test of the fixes then had a clock leap 60 ms under a false offset, at nodes that were
10 ms slow: ten true violations in ten were `clear`, where the second release is in doubt. That is worse than needless doubt, so it was undone. `TestAFalseOffsetHidesNoLeapAtASlowCluster` guards that.

The two stories may leave the same evidence, in which case only a measurement can tell them apart. `TestTrueOffsetsAreBelievedOnceBothShowThatTheClusterIsSlow` is expected to fail.
