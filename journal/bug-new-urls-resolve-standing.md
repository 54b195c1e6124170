# New URLs resolved an episode whose violation stood

A tester found it, after b6bc7e31. Of two webhooks on one host, one was down while a violation ended and began again. Both URLs then changed. The standing episode was `resolved`, and the earlier one fired again, so two violations counted as three.

**Cause.** `mergeStates` kept the state with the most episodes. That is often the state of the receiver that was down.

**Fix.** Episodes are compared by subject. The heirs go on from the state that missed the fewest ends, and each subject takes its latest episode. One that a receiver has yet to hear of fires for the hold. One that is over gets the counts with which it resolved elsewhere.
To prefer the newer episode on a tie, as first planned, fails once the receiver that was down is owed one more.

**Test.** `TestNewURLsKeepTheEpisodeThatStands`. Its first form made up two states that differed only in idle time, as real ones do not. It now takes them from trackers, and also checks the counts.

**Cost.** If each receiver missed a different end, their states are up to 10 s apart. A violation in that time may be counted twice, or not at all.

**Open.** That is a bug, since each state has its cursor: an episode is taken from one state, and reading goes on from the other's. Two violations count as three, or as one.
`TestNewURLsCountEachViolationOnceThoughBothReceiversMissedAnEnd` is expected to fail. No fix was tried.
