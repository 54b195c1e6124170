# Partly fixed: a report can miscount a very late verdict

The project's own record had it, and 29ccf4dc has it too. [To count each time once](bug-folded-twice.md), the index remembered a bounded number of periods: 4,096 for a group, and about 70 for each of 1,800 pairs. A late gap or fold behind those counted again, and a group's late violation there added only to the most.

**Fix.** Periods that leave memory now go to a small tree in the verdicts' spool, one for each predicate and column. A late verdict reads the leaves that it meets. To read the verdicts themselves again takes 230 ms for 5 s of them, on the path that applies the log.

**Tests.** `TestLateVerdictsBehindThousandsCountAsTheirUnion`. It replaces the case "many periods follow", which demanded the short count. `TestALateWitnessAmongExpiredOnesAddsOnlyToTheMost` covers leaves that have expired.

**Cost.** By estimate, 10 to 20 bytes of disk for each separate doubt, fold or violation of a group that leaves memory, and a few nodes of 64 bytes for each tree.

## Ahead of its rule, and behind many of a pair's

A group's late violation added only to the most in time that its rule had yet to publish, since the rule's own verdicts counted in full. If the rule had published nothing for that set of members, both counted: 5 of 4,000 stories of the true-time test had too much.
The plan was to keep that part until the rule had passed. It was simpler to count it at once, and have the rule's own verdicts leave it out, as a pair's do. All 4,000 now pass.

A pair remembered 8 to 32 of the violations that may come again, and took all the time before those for counted. They now go to a tree too. That is no write for each violation, as had been feared, since only late and resumed ones are remembered.

**Tests.** `TestALateWitnessAheadOfItsRuleCountsOnce`, `TestAPairsLateViolationCountsBehindManyOthers`, and four more seeds of `TestOverlappingWitnessesCountAsTheirUnionInAnyPeriod`. The first replaces the case "the rule lags", which demanded 100 ms of a true 150.

**Cost.** A group may keep 4,096 more periods in each of two columns.

## Still open

An idle predicate may be forgotten with its trees. Its late gap or fold then counts again, and its late violation adds only to the most. That takes about 2,000 idle pairs that were in doubt.

**Left to try.** Write what is forgotten to the spool, under a hash of its name, and look there when a late verdict finds no predicate.

`TestALateGapOfAForgottenPairCountsOnce` is expected to fail.
