# `check` is very slow on some wide rules (fixed)

**Found by** the project's own [benchmarks](../decisions/check-speed.md).

| Trace, on one core | Before | After |
|---|---|---|
| A `pairs` rule, and ten events with keys of their own from each of 48,000 processes | Over 25 s | 13 s |
| An `all` rule over 600 unmeasured members, with 100,000 events in 0.1 s, of which half satisfy it | Over 40 s | 4 s if they are listed, and 15 s under a pattern |

**Fixed: chance raised pairs.** A state has one of 32,768 classes, and a pair was raised whenever its classes met. That is a fixed share of all pairs, in a cluster too. Two small states are now compared first.
Each chance meeting still costs that comparison, about a fifth of the time at 48,000 members. A wider hash was not built, since it would cost every event, and take a registry's entry past a cache line.
`TestMembersWithKeysOfTheirOwnRaiseFewPairs` shows it, and `TestComparingStatesHidesNoViolationOfALargeGroup` guards it. **The cost** is that a true match is evaluated twice.

**Fixed: each new member went over all who had left after it began.** With `last` on each stream, 12,000 processes took 19 s on one core, and now take 4 s on four. That list matters only if one of them has returned or been dropped, or the rule has changed. It is still read then.
`TestAHistoryThatComesMemberByMemberIsAdmittedInProportion` shows it. The fix costs nothing.

**Fixed: a witness cost as the square of the group.** With no clock bounds, each interval that ended within epsilon of the latest start was tested against every start. Now an end is passed over if its reading and HLC show that it can rule out none, and the search for a proof stops once there can be none. Violations were the same on seven random traces, three with messages. The fix costs nothing.
`TestWitnessesOfAnUnmeasuredCrowdCostInProportion` shows it.

**Fixed: members of a pattern that join within epsilon of each other.** Any of them may have joined later than it seems, so at each opening the search leaves out one after another, and judges the rest again. That is most of the 15 s. In a test in which all of them match, 400 members took over two minutes. No fix was tried.

[The new judge](../decisions/counts-on-the-new-judge.md) makes one search without all such joiners, and takes 0.4 s over 400. `TestAnUnmeasuredCrowdThatJoinsWithinEpsilonCostsInProportion` shows it.
