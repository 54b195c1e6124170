# Fixed: `violated_most_ns` was 696 s for a run of 33 s

A tester had it as a lead, at 29ccf4dc. Each violation added the time that its clock bounds allow, up to two epsilons more than its length, and neighbours' bounds overlap. The sum was capped only by the range that was asked for.

A predicate now remembers the newest time that it has counted as the most: two periods for a pair, and 32 for a group. A report that reads verdicts again takes their union. A late verdict further back may still count an overlap again, which leaves the most an upper bound. Totals that an earlier release has counted stay.

One period was tried first, and then one more for late verdicts. A group's late witness is often followed by the rule's own over the same time, which counted seconds twice in 20 of 4,000 stories.

The periods are in the shard's checkpoint, about 12 bytes each. `TestViolationsWithinEpsilonOfEachOtherCountOnceTowardsTheMost` shows it.
