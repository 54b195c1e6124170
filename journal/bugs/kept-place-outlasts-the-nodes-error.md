# A clock's last place kept it in doubt after the nodes' clocks were set right

**Found by** an independent test of [the fix for restarts with only offsets](restart-with-offsets-only.md), which caused it.

**How it showed.** The nodes were 3 s fast, and a measured sender restarted unmeasured, with true offsets. The nodes' clocks were then set right. Its pair stayed `uncertain` for good, and six of six violations were missed.

**Cause.** Its last measurement was against the cluster's wrong time. `keepPlace` asked once whether arrivals still put the clock there, and only a new measurement could end the contradiction.
A sender that had given offsets while it was measured had the same fault. One that restarted with no offset kept the old time in its labels, and got no verdicts.

**Fix.** `leavePlace` asks at every frame. A kept place goes once arrivals are nearer to the offset, or put the clock over 1 s above the place. A measurement that was made beside the offset goes only once arrivals agree with the offset to within epsilon, and so does that of a clock with no offset once they show no error.
A fall counts only when frames have kept pace, since one late frame looks the same. If the labels then fall, that is [a setback](cluster-time-goes-back.md), and is not waited out.

**Tests.** `TestAPlaceThatWasTheNodesErrorEndsWithIt` has nodes that are fast or slow, and are stepped or slewed. See also `TestAClockWithNoOffsetLeavesAPlaceThatWasTheNodesError`. `TestAFalseOffsetIsNotBelievedForOneLateFrame` guards the other side.

**Cost.** One flag in a chunk's memo. A clock that was truly seconds out before its restart, and then moves by over 1 s towards a false offset, is believed by that offset.
