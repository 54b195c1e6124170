# New URLs resolved an episode whose violation stood

A tester found it, after b6bc7e31. Of two webhooks on one host, one was down while a violation ended and began again. Both URLs then changed. The standing episode was `resolved`, and the earlier one fired again, so two violations counted as three.

**Cause.** `mergeStates` kept the state with the most episodes. That is often the state of the receiver that was down.

**Fix.** Episodes are compared by subject. The heirs go on from the state that missed the fewest ends, and each subject takes its latest episode. One that a receiver has yet to hear of fires for the hold. One that is over gets the counts with which it resolved elsewhere.
To prefer the newer episode on a tie, as first planned, fails once the receiver that was down is owed one more.

**Test.** `TestNewURLsKeepTheEpisodeThatStands`. Its first form made up two states that differed only in idle time, as real ones do not. It now takes them from trackers, and also checks the counts.

**States of different moments.** If each receiver missed a different end, their states are up to 10 s apart. An episode was taken from one, and reading went on from the other's cursor, so two violations counted as three, or as one.
Before the merge each state now reads on, until all have one cursor. `TestNewURLsCountEachViolationOnceThoughBothReceiversMissedAnEnd` shows it.

**Cost.** When several URLs change at once, alerting may start up to about 5 s later.

**Still open.** If the states do not meet within 5 s, as while a shard is out of reach or behind a long backlog, they are merged as before. To wait would hold up the other shards' alerts.
`TestNewURLsCountEachViolationOnceThoughNoVerdictsCanBeReadAtFirst` is expected to fail.

To work the counts out from those of the resolved episodes was rejected on paper: it fails once a receiver has missed two ends. Left to try: read from the earliest place in each shard, and pass over what each episode's own state had read.
