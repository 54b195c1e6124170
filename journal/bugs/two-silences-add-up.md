# Fixed: a violation came late after two members returned in turn

The true-time test found it in 1 of 40,000 seeds. A sum is over a pattern with no `size`. One member returns from a silence, and then another, whose backlog ends in a crash. A violation of the two punctual members came after 10.1 s.

**Cause.** Such a search is already 5 s behind, so it does not wait again for a returning member that the others have long outrun. But it asked only the member that had come furthest, whose events were a backlog too, and so were new.

**Fix.** Any member's old events count.

**Cost.** One look at each member in a turn, while some member is passed.

`TestTwoReturnsInTurnDelayNoViolationOfTheOthers` shows it.
