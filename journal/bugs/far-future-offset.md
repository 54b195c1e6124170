# An event from over 73 years ahead, with an `offset`, hid its name's violations

A tester found it beside [the fix for posted bounds](future-bounds-blind-a-name.md). One event had a `time` in 2115, and an `offset` that called it right. Later runs of that name had a `gap` until 2043, even after `retire`. An event from 22 years ahead does no harm, and neither does one with no `offset`. 29ccf4dc has it too, and so did a Go sender with `WithOffsets`.

**Cause, by reading.** A correction of a clock is clamped at 2^61 ns, which is 73 years, so that sums of two cannot overflow. The event's label thus stays ahead by the rest. Why the next run takes that label back only if there was no `offset` was not traced.

**Fix.** A node refuses an event whose time is over 70 years past the cluster's, before any judge sees it. For the Go SDK it goes by the frame's clock evidence, and so decodes nothing.

- Ten years was the first plan. But a node with no battery starts in 1970, and would then refuse every right clock's events. 69 years does no harm, as the test shows.
- The code is `too_old`, though the name fits badly. Every released client answers that by starting again with its present state, so it goes on once its clock is right. `bad_input` would stop it for good, and a new code would have Python resend the same event for ever.
- To drop only the `offset` misses one that stands from an earlier event. A wider clamp changes the arithmetic of every clock.

**Tests.** `TestARunFromTheFarFutureHidesNoLaterViolation` now runs against real nodes, since the judge itself is unchanged. `TestAGoSenderFromTheFarFutureGoesOnOnceItsClockIsRight` is new. Both failed before the fix. The SDK's `TestFrozenAndAbsurdClocks` demanded that a clock stuck at the greatest time be saved. It now saves one that is 69 years ahead, and demands that the greatest be refused.

**Cost.** One comparison for each posted event, and for each frame of the SDK. Such events were saved and doubted if they had no `offset`, and are now refused too. One that an earlier release saved keeps its effect, so give that process another name.
