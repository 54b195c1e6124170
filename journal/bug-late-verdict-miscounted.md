# Partly fixed: a report can miscount a very late verdict

The project's own record had it, and 29ccf4dc has it too. [To count each time once](bug-folded-twice.md), the index remembered a bounded number of periods: 4,096 for a group, and about 70 for each of 1,800 pairs. A late gap or fold behind those counted again, and a group's late violation there added only to the most.

**Fix.** Periods that leave memory now go to a small tree in the verdicts' spool, one for each predicate and column. A late verdict reads the leaves that it meets. To read the verdicts themselves again takes 230 ms for 5 s of them, on the path that applies the log.

**Tests.** `TestLateVerdictsBehindThousandsCountAsTheirUnion`. It replaces the case "many periods follow", which demanded the short count. `TestALateWitnessAmongExpiredOnesAddsOnlyToTheMost` covers leaves that have expired.

**Cost.** By estimate, 10 to 20 bytes of disk for each separate doubt, fold or violation of a group that leaves memory, and a few nodes of 64 bytes for each tree.

## Still open

- A late violation adds only to the most in time that its rule has yet to publish, or behind 8 to 32 of a pair's own. To archive all of a pair's would cost a write for each violation.
- An idle predicate may be forgotten with its trees, and its late gap or fold then counts again.
- In 1 of 3,000 stories of the true-time test (`-first-play 2663`), a retrial published 85 ms of a stretch for a new set of members before the rule's own search did, and both counted.

**Left to try.** Keep the part that is ahead of its rule, and count it once the rule has passed. No fix of these was tried.

`TestALateWitnessAheadOfItsRuleCounts` is expected to fail.
