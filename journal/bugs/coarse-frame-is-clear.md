# A coarse frame was released as clear, and hid a violation

**Found by** a tester of the fixes, at ccd68905.

**How it showed.** A Python client with `heartbeat=8` was 300 ms ahead, its first requests took 330 ms, and epsilon was 50 ms.
A clash of 150 ms was `clear`, though the next measurement showed the skew. With `heartbeat=1`, or at 29ccf4dc, it was `uncertain`.

**Cause.** `Track.ReleaseSavedBy` [forgot a held frame after 2 s](batched-sender-held-back.md), so `countBack` never ran for it.

**Fix.** Only violations are due. The frame is judged after 2 s, but stays held, and its clear time stays unpublished (`detect/unsure.go`).
The measurement then makes that time `clear` or `skew`. If a later verdict of the predicate is due first, the time is a `gap`, unless the frame's own bounds keep its dates within epsilon.

| Weighed | Why not |
|---|---|
| Publish `clear`, and a late `skew` under `RULE/via/NAME` | The false `clear` would stand, and resolve alerts. |
| Call the time `uncertain` after 2 s | Each cut link and slow request would leave lasting doubt on good clocks. |
| Release only frames whose states may match | A second judge for each kind of rule, and quadratic in a large group. |
| Amend the events when the measurement comes | Predicates and their summaries have already read them. |

**Tests.** `TestALateMeasurementStillPutsACoarseFrameInDoubt`, and `TestASlowBatchIsReportedInTimeAndClearOnlyOnceConfirmed` for each kind of rule.

**Cost.** A coarse frame's `clear` waits for its sender's next request, as at 29ccf4dc. Time before a violation in a very coarse one is a `gap`. So is that before a change of rules or members, or before a count goes on without the sender, unless the others make it clear.

**What failed.** At first a count waited for that measurement even after it had passed the member, so one that died stopped its `clear` spans. A tester found it. See `TestAMemberThatDiesAfterASlowRequestStopsNoCount`.

**Second opinion.** That second test was loosened in two ways, and had demanded no wrong answer. It let a sum be `clear` beside a bad clock, which it forbids again. And it stopped asking that a count on good clocks be `clear`, which hid [a fault](slow-request-doubts-count.md).
