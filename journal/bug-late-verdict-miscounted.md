# Open: a report can miscount a very late verdict

The project's own record had it, and 29ccf4dc has it too. [To count each time once](bug-folded-twice.md), the index remembers a bounded number of periods: 4,096 for a group, and about 70 for each of 1,800 pairs. A late gap or fold behind those counts again. A late violation there, or in time that its rule has yet to publish, adds only to the most.

The true-time test showed one more case, in 1 of 3,000 stories (`-first-play 2663`). A retrial published 85 ms of a stretch for a new set of members before the rule's own search did, and both counted.

**Left to try.** Read the verdicts around a late one again. That is exact while they are kept, but takes 230 ms for 5 s of them, on the path that applies the log.

`TestALateGapBehindThousandsOfDoubtsCountsOnce` shows it.
