# An `all` rule stayed uncertain if its members gave true offsets, and the nodes' clocks were off

**Found by** varying a test of offsets over the kinds of rule.

**How it showed.** Two right, measured clocks also reported true offsets, at nodes that were 50 ms fast. Their pair was judged, and an `all` rule over them was `uncertain` throughout.

**Cause.** The group's highest and lowest clock were taken over measurements, which are against the cluster's time, and over offsets, which are against true time. So each member was skewed against itself.

**Fix.** Offsets are compared with each other. That of a measured clock counts against measurements only if it reaches over epsilon from true time, as for a pair.

**Test.** `TestOffsetsOfMeasuredClocksCountOnlyAgainstTrueTime`.
