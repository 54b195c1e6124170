# Open: a state is `proven` until the judge has reached its early message

`TestDoubtFromBeforeARangeHoldsInIt` failed once in CI, and then passed 220 times. Two states that an early message puts in doubt had none.

**Cause.** `heedSkew` learns of such a message from the verdicts that exist as it reads. The events may be saved and not yet judged, and nothing waits for that or says so.

**Test.** `TestAStateIsNotProvenBeforeTheJudgeHasSeenItsEarlyMessage` puts the message behind 20,000 events of each process, and showed the fault in 10 runs of 10. It is an expected failure.
The older test still reads at once, and marks only that one wrong answer as this bug. Both tests demand the right answer once the time is decided.
A first version made the older test wait. A second reader found that less strict, and said that a test which caught a real fault should not have its timing changed.

**No fix was tried,** for lack of time to test one. To call an unmeasured state undecided while any of its predicates is would also hide it for as long as a partner is silent. To wait for the backlog needs a limit, and every shard that judges the process.
