# Open: a state is `proven` until the judge has reached its early message

`TestDoubtFromBeforeARangeHoldsInIt` failed once in CI, and then passed 220 times. Two states that an early message puts in doubt had none.

**Cause.** `heedSkew` learns of such a message from the verdicts that exist as it reads. The events may be saved and not yet judged, and nothing waits for that or says so.

**Test.** `TestAStateIsNotProvenBeforeTheJudgeHasSeenItsEarlyMessage` puts the message behind 60,000 events, and showed the fault in 10 runs of 10. It is an expected failure.
The older test is about how far back doubt reaches. It now waits until its range is decided, and then demands the same answers at its first read.

**No fix was tried.** To call an unmeasured state undecided while any of its predicates is would also hide it for as long as a partner is silent. To wait for the backlog needs a limit, and every shard that judges the process.
