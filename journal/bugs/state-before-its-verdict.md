# Fixed: a state was `proven` until the judge had reached its early message

`TestDoubtFromBeforeARangeHoldsInIt` failed once in CI, and then passed 220 times. Two states that an early message puts in doubt had none.

**Cause.** `heedSkew` learns of such a message from the verdicts that exist as it reads. The events may be saved and not yet judged, and nothing waits for that or says so.

**Test.** `TestAStateIsNotProvenBeforeTheJudgeHasSeenItsEarlyMessage` puts the message behind 20,000 events of each process, and showed the fault in 10 runs of 10.
The older test reads at once too. For a while it skipped that one wrong answer, and so passed either way. Both tests demand the right answer once the time is decided.
A first version made the older test wait. A second reader found that less strict, and said that a test which caught a real fault should not have its timing changed.

| Option | Outcome |
|---|---|
| Call the state undecided while any of its predicates is | Not built. That hides it for as long as a partner is silent. |
| Wait for the backlog | Not built. It needs a limit, and every shard that judges the process. |
| **Give the state, but as `possible`, while that time is undecided** | Chosen. It is true whatever the judge finds. |

Only [histories](../decisions/epsilon-proves-only-histories.md) are proven by epsilon, so only a read of those pays for the look at what is undecided. One undecided predicate withholds the proofs of all the histories in an answer, since a large group's quiet pairs have no line to go by.
