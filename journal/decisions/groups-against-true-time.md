# Testing groups against true time

Testers found some twenty wrong answers from counts, sums and `for` at 29ccf4dc, most with no fault at all. The oracle had passed. Its stories mostly last under a second, while the judge waits 1 and 5 s, so it never saw a count go on without a running member. It also skips coverage for patterns, and takes `uncertain` for a late miss.

`TestAGroupsVerdictsAgreeWithTrueTime` plays three or four members for 30 s, on perfect clocks and 50 ms apart, so that each slot has one true answer. They join, close, restart, crash, stall, are retired and exchange stamps. History expires, the rule is reworded, and a bystander's clock is bad. It allows no false alarm, miss, missed proof of a count, late repeat, false `clear`, hole, or violation that lasts too long. It allows `uncertain` only where the story lacks evidence, and the status must agree with the verdicts.

| Judge | Seeds that fail |
|---|---|
| 29ccf4dc | 629 of 2,000 |
| With the testers' bugs mended | About 1 in 100. Three of those faults were old: see [a change of rules](../bugs/stretch-at-a-change-of-rules.md). |
| With those mended too | 0 of 100,000 fresh ones |
| Under the stricter test below | 11 of 300,000. All are mended, [two of them](../bugs/empty-group-at-a-change.md) later. Then 0 of 100,000 fresh ones. |

Some faults showed in only 1 seed of 20,000, so run `-plays 100000` after a change to a group's search. Two of them were in the fixes: see [retrials](../bugs/retrial-guesses.md) and [bad clocks](../bugs/bad-clock-blinds-count.md).

The stories are in `testbed/truetime`, and [every reader](../bugs/readers-disagree-on-an-end.md) has a test on them that takes the same flags. Members also freeze and return in turn, and each verdict is due within 10 s.

[Other stories](../bugs/second-fault-ends-doubt.md) have measured and faulty clocks. Neither kind covers events within epsilon of each other, which stay the oracle's. Its expiry keeps a little over one `for`, since the judge does not hold the start of a stretch that has yet to meet a silence. To do so would hold up to 720 h with nobody to seal when the disk fills.
