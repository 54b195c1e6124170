# A slower message ended the doubt of an early one

An unmeasured clock is 15 ms fast. A message of 8 ms shows that, and the next takes 12 ms and shows nothing. The pair is then `clear`, through a true violation of 8 ms. Without the second message that time is `skew`.

**Cause.** Unless both clocks are measured, a timely message ends the dispute.

**Why it is no limit.** It was listed as one, since a clock that was set right leaves the same events. But `uncertain` is true of both, and the monitor has seen epsilon broken. The false proofs that followed [are fixed](slow-answer-restores-proofs.md).

**Test.** `TestASlowerMessageClearsNoViolationOfAClockThatAnEarlyOneExposed`. No fix was tried, since the judge that has it is being replaced.

## Ended by the new judge

A drag is a sign for as long as the process runs, so no message ends it. That test passes, and `internal/testbed/scenario/testdata/clocks/known.txt` has the story, with a second violation 20 s on.
