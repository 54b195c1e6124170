# A costly `all` rule, count or sum delayed its whole shard

**Found by** a tester, at 29ccf4dc. A nested loop over lists of 100 keys, at 2,000 changes a second, made an unrelated pair 20 s late. `status` named no slow rule.

**Cause.** Under `all`, a state's class is the whole condition. It was evaluated as each event was saved or read back, and no account paid.

**Fix.** A condition that has a loop, or needs CEL's interpreter, is classed only on demand. Its search evaluates the states one by one, and is charged each one's estimate.
While it owes a step's worth, new events wait in History, and it reads them back in its turns, as a retrial does. It reads the slowest member first and judges as it goes, unless one with unread events has ended or was passed over.

**Test.** `TestACostlyConditionOverAllDelaysOnlyItsRule`, on twins, and `TestACostlyRuleOverAllGivesVerdictsWhileItIsBehind`. The sagas, and the tests of counts and against true time, also passed with every rule made dear.

**Cost.** Such rules lose the cache of small states: two senders of the same states took 65 s of CPU in 30 s, where 29ccf4dc took 28. One that cannot keep up holds its members' history meanwhile.
After a restart, a replica evaluates again, a chunk at a time, what it reads back.

**What failed.**

- Paying a chunk at a time: one took a second to evaluate, and the other pair was still 8 s late.
- Paying event by event alone: 2 to 11 s. Chunks left the cache while the debt was paid, and were evaluated again whole. So the answers for dear chunks now outlast them.
- Telling dear conditions by their estimate on an ordinary state. That has no lists, so a compiled nested loop looked free.
- Evaluating on one core, and judging only once all was read. A tester's count that 29ccf4dc kept up with on four cores then gave 5 of its 15 violations in 30 s. Dear states are now evaluated side by side, and it gives them all.
