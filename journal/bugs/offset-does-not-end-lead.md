# True offsets do not end the doubt at a slow cluster (a limit)

**Found by** an independent test of the clocks. It set the nodes 50 ms slow. Two plain senders gave true offsets, and one's requests took 35 ms. The pair stayed `uncertain`, though the docs said that offsets end that.

**Cause.** The quick sender's lead is set against twice the slow one's, whatever they report.

**A failed attempt.** If both reported offsets, the slower was allowed eight times its overrun. An independent test of the fixes then had a clock leap 60 ms under a false offset, at nodes that were
10 ms slow: ten true violations in ten were `clear`, where the second release is in doubt. That is worse than needless doubt, so it was undone. `TestAFalseOffsetHidesNoLeapAtASlowCluster` guards that.

**To end the doubt is unsafe.** These two runs leave the same readings, offsets and arrivals. In both, each sender claims to be right within 0.1 ms.

| | Run 1 | Run 2 |
|---|---|---|
| The nodes | 50 ms slow | 15 ms slow |
| `a`, whose readings are 50 ms past their arrival | Right, and prompt | 35 ms fast, and prompt |
| `b`, whose readings are 15 ms past theirs | Right, and 35 ms away | Right, and prompt |
| `a` opens 15 ms after `b` closes, by the readings | They never coexisted | They overlapped by 20 ms |

To call that `clear` in run 1 is to call a violation `clear` in run 2, where the second release is in doubt. Believing only leads that never jumped would pass both tests, and still do that.
Measuring either sender, or setting the nodes' clocks, tells the runs apart.

So `uncertain` is the right answer, and `TestTrueOffsetsEndNoDoubtThatFalseOnesWouldLeaveToo` asks for it. It used to demand a verdict, as an expected failure.

**To report long overlaps is unsafe too.** An independent check agreed about `clear`, and suggested reporting an overlap that is longer than the disputed lead, since it happened in both runs.
But arrivals give a lead only from below. In a third run the nodes are 15 ms slow, `b` is right and prompt, and `a` is 60 ms fast and 25 ms away. Its readings are again 50 ms past their arrival.
States that overlap by 50 ms in run 1 leave the same events as states that are 10 ms apart in run 3, and a faster, further `a` does that for any length.
`TestAnOverlapLongerThanTheDisputedLeadIsNoAlarm` plays run 3. No verdict but `uncertain` is right in all three, so nothing is left to try.
