# One slow request left a count in doubt that the others made clear

**Found by** restoring an assertion that [another fix](coarse-frame-is-clear.md) had taken out. It was shown in the detector, and not on real nodes.

**How it showed.** Under `at_least: 2`, one member posts 3 s of events in a request that takes 330 ms, and its next 12 s later. All clocks are right, and no other member ever holds. Those 3 s were a `gap` for good, in groups of 2, 3 and 20.

**Cause.** The count goes on without that member after 5 s. The span that awaited its next measurement was then published as a `gap`, without asking whether it depends on that member.

**Fix.** A sweep over such a frame notes whether the total falls short even with every unconfirmed member counted in full (`noteSpared`). That time is published as `clear`.

| Weighed | Why not |
|---|---|
| Make the member doubtful in the sweep | Its own violations are due, and a measurement that comes in time should leave no doubt. |
| Read the others' events again when the span is published | A second judge, and work that no turn's share limits. |

**Tests.** `TestASlowBatchLeavesClearACountThatTheOthersMakeSo` and `TestASlowBatchLeavesInDoubtACountThatDependsOnIt`. `TestASlowBatchIsReportedInTimeAndClearOnlyOnceConfirmed` again demands a good count's `clear`.

**Cost.** Two labels in a count's checkpoint. Only the newest unbroken run of such sweeps is kept, so if the count depends on the member at some time, the frame's earlier time is a `gap` too.
A sum stays a `gap`, since one unknown member could make it up alone.
