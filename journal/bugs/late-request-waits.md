# A violation in a late request waited for its sender's next

A measured HTTP sender's request was 30 ms late, and it then went quiet. Its saved violation was unreported after 60 s. With no delay it took 2.6 s.

**Cause.** Such a frame is held until the next measurement, since a clock that stood still sends the same.

**Why it is no limit.** It was [written down as one](batched-sender-held-back.md), and P3 was given an exception. But `possible` or `uncertain` is true of both senders, and either could be published in time. The contract now says "No violation waits for a later measurement of a clock."

**Test.** `TestAViolationInALateRequestIsReportedThoughItsSenderGoesQuiet`. `TestADelayedFrameIsJudgedAsSoonAsItDiffersFromAFrozenOne` describes the wait, and goes with the judge that has it.

## Ended by the new judge

No frame waits for a measurement, and the test passes.
