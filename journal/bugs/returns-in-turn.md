# Fixed: members that returned in turn delayed a count

A tester found it, and 29ccf4dc has it too. Under a pattern with no `size`, four bystanders that reconnected 4 s apart put off the others' violation for 21 s.

`knownGroupTo` waited for unknown members until the slowest member's events had been saved for 5 s, and each backlog started that again. It already went by the other members while the slowest was over 1 s behind, but not once that had caught up. A count now always goes by the member whose events were saved first.

So a member whose clock is up to 1 s ahead shortens the wait for an unknown member by that much, as one further ahead already did.

`TestMembersThatReturnInTurnDelayNoCount` shows it. The true-time test now requires a verdict within 10 s of what punctual events show, which 4 of 2,000 seeds missed.

One of 100,000 more took 10.35 s: a member sent its backlog and died, and was waited for again. In such a group, one that the count has gone on without now stays so until it is within about 5 s of the others. Its `gap` lasts that much longer.

The next 100,000 showed two more delays. A listed member that began late started the wait for an absent one again. And when all died together during a violation, a further one in their last moments waited for `max_silence`.

The 100,000 after those showed one. All the members of a changed rule's old version were silent, so it waited for them, and the new version waited its turn, with newcomers in violation. The old one now goes on without them.
