# Open: a violation comes late after two members return in turn

The true-time test found it in 1 of 40,000 seeds. A sum is over a pattern with no `size`. One member returns from a silence, and then another, whose backlog ends in a crash. A violation of the two punctual members comes after 10.1 s.

The likely cause is that the wait for unknown members is followed by 5 s more for the one that returned. No fix was tried.

`TestTwoReturnsInTurnDelayNoViolationOfTheOthers` shows it.
