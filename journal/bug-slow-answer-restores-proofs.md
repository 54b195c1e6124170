# Open: a slower message restores proofs by epsilon

**Found by** a tester's search through 2,000 stories of two bad clocks, in two of them. They were first written down as [limits](clock-limits.md).

**How it shows.** A clock is 15 ms fast, and its frames take 400 ms. One message from it is 7 ms early, and the next takes longer and is not. States that never met are then `proven`.
In the other story the fast clock is measured by nodes that are 20 ms fast, and its partner gives true offsets in late frames.

**Cause.** Unless both clocks are measured, a timely message ends the dispute, and epsilon then proves as it did before.

**Why it is no limit.** A clock that was slewed right, on a path that became quicker, leaves the same events, and its states did meet. But `possible` would be true of both, and the monitor has seen the declaration broken.

**Test.** `TestASlowerMessageRestoresNoProofsByEpsilon` is expected to fail.
