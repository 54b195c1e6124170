# A slower message restored proofs by epsilon

**Found by** a tester's search through 2,000 stories of two bad clocks, in two of them. They were first written down as [limits](clock-limits.md).

**How it shows.** A clock is 15 ms fast, and its frames take 400 ms. One message from it is 7 ms early, and the next takes longer and is not. States that never met are then `proven`.
In the other story the fast clock is measured by nodes that are 20 ms fast, and its partner gives true offsets in late frames.

**Cause.** Unless both clocks are measured, a timely message ends the dispute, and epsilon then proves as it did before.

**Why it is no limit.** A clock that was slewed right, on a path that became quicker, leaves the same events, and its states did meet. But `possible` would be true of both, and the monitor has seen the declaration broken.

**Tried, and not kept.** A lead is only the least that two clocks differ by, so no allowance for it is enough: the skew here is 15 ms, and the lead 7. The attempt therefore withheld every proof by epsilon between two processes
whose last early message their clocks' moves had not explained. It asked the receiver's summary of disputes, in `followsByClocks`.

| Check | Outcome |
|---|---|
| The two stories, as pairs and as a count | No false proof |
| The judge's tests, the shard's, and all of the oracle's seeds | Passed |
| 200 of the tester's stories | 89 of 15,485 proofs were withheld, in 10 stories. |
| The same story under `for` | Still `proven`. A stretch keeps only the moments of its starts, and not whose they were. |
| The same with chains through a relay | Still `proven`. An unmeasured receiver keeps no answered chain. |

Three more faults were found by reading, and not run. A crowd is proven by the sum of its starts, which bypasses the test. The summary may be ahead of the predicate, so the verdict could depend on how far saving has got.
And a clock that was slewed right would never get those proofs back. So it mends only the plainest form, and it was ready too late to be attacked further. The memory belongs with each predicate's own disputes.

**Fix.** [Epsilon no longer proves anything for a live sender](../decisions/epsilon-proves-only-histories.md), so there is no proof to restore.

**Test.** `TestASlowerMessageRestoresNoProofsByEpsilon`.
