# Fixed: a report could miscount a very late verdict

The project's own record had it, and 29ccf4dc has it too. [To count each time once](folded-twice.md), the index remembered a bounded number of periods: 4,096 for a group, and about 70 for each of 1,800 pairs. A late gap or fold behind those counted again, and a group's late violation there added only to the most.

**Fix.** Periods that leave memory now go to a small tree in the verdicts' spool, one for each predicate and column. A late verdict reads the leaves that it meets. To read the verdicts themselves again takes 230 ms for 5 s of them, on the path that applies the log.

**Tests.** `TestLateVerdictsBehindThousandsCountAsTheirUnion`. It replaces the case "many periods follow", which demanded the short count. `TestALateWitnessAmongExpiredOnesAddsOnlyToTheMost` covers leaves that have expired.

**Cost.** By estimate, 10 to 20 bytes of disk for each separate doubt, fold or violation of a group that leaves memory, and a few nodes of 64 bytes for each tree.

## Ahead of its rule, and behind many of a pair's

A group's late violation added only to the most in time that its rule had yet to publish, since the rule's own verdicts counted in full. If the rule had published nothing for that set of members, both counted: 5 of 4,000 stories of the true-time test had too much.
The plan was to keep that part until the rule had passed. It was simpler to count it at once, and have the rule's own verdicts leave it out, as a pair's do. All 4,000 now pass.

A pair remembered 8 to 32 of the violations that may come again, and took all the time before those for counted. They now go to a tree too. That is no write for each violation, as had been feared, since only late and resumed ones are remembered.

**Tests.** `TestALateWitnessAheadOfItsRuleCountsOnce`, `TestAPairsLateViolationCountsBehindManyOthers`, and four more seeds of `TestOverlappingWitnessesCountAsTheirUnionInAnyPeriod`. The first replaces the case "the rule lags", which demanded 100 ms of a true 150.

**Cost.** A group may keep 4,096 more periods in each of two columns.

## An idle predicate that has left memory

Once about 2,000 idle pairs had been in doubt, the oldest were forgotten with their trees. A late gap or fold then counted again: 200 ms for a true 100. Those columns have no least and most, so the sum was plainly wrong.

| Option | Outcome, by reasoning but for the last |
|---|---|
| Keep every idle predicate in memory until its verdicts expire | One outage in a large group would add 512 bytes a pair to memory, and to each checkpoint and each report's copy. |
| Take all the time of what was forgotten for counted | That hides new doubt, which is worse than to count old doubt twice. |
| Read a predicate back when it is entered again | Most pairs leave and enter each minute, and each would search all of history. |
| List the forgotten by time alone | They share their time, so each of N late gaps would read N entries. |
| **A tree by time over each sweep's listing by hash** | Chosen (`dropped.go`). Both structures were there. New time meets no sweep, and reads nothing. |

**Cost.** By estimate, 40 bytes of disk for each predicate that is dropped with doubt. A late span reads about 16 KiB for each sweep whose time it meets, and there is at most one a minute. Neither was measured.
A checkpoint of the fifth release opens as it is, but what that release had forgotten stays so.

**Tests.** `TestALateGapOfAForgottenPairCountsOnce` and `TestTheLateSpansOfDroppedPredicatesCountAsTheirUnion`.

**Kept as it was.** Such a predicate's late *violation* adds only to the most. The least and the most still hold the true time, and the manual says that the estimate is then low.
To make that exact for pairs would take a write for every pair that was ever violated, and not only for those in doubt.
