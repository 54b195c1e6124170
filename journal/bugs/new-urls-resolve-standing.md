# New URLs resolved an episode whose violation stood

A tester found it, after b6bc7e31. Of two webhooks on one host, one was down while a violation ended and began again. Both URLs then changed. The standing episode was `resolved`, and the earlier one fired again, so two violations counted as three.

**Cause.** `mergeStates` kept the state with the most episodes. That is often the state of the receiver that was down.

**Fix.** Episodes are compared by subject. The heirs go on from the state that missed the fewest ends, and each subject takes its latest episode. One that a receiver has yet to hear of fires for the hold. One that is over gets the counts with which it resolved elsewhere.
To prefer the newer episode on a tie, as first planned, fails once the receiver that was down is owed one more.

**Test.** `TestNewURLsKeepTheEpisodeThatStands`. Its first form made up two states that differed only in idle time, as real ones do not. It now takes them from trackers, and also checks the counts.

**States of different moments.** If each receiver missed a different end, their states are up to 10 s apart. An episode was taken from one, and reading went on from the other's cursor, so two violations counted as three, or as one.

| Option | Result |
|---|---|
| Have each state read on before the merge, until all have one cursor | Built first, and released. If they did not meet within 5 s, as while a shard was out of reach, they were merged as before, and miscounted. To wait longer would hold up the other shards' alerts. |
| Work the counts out from those of the resolved episodes | Rejected on paper: it fails once a receiver has missed two ends. |
| Read from the earliest place in each shard, and pass over what each episode's own state had read | It needs to order cursors shard by shard, across splits. |
| Follow each inherited episode on from its own state's cursor | Chosen. It only compares cursors for equality, and the merge reads nothing. |

A *side reader* has such a cursor, and the subjects whose violations it alone counts. It is saved with the state, and ends when it meets the main reader. An episode that only the state which had read further knows is kept in the same way, where it would have been resolved.

`TestNewURLsCountEachViolationOnceThoughBothReceiversMissedAnEnd` tries 25 pairs of moments, with a failover before any verdict can be read. It takes in the test that was expected to fail. `TestNewURLsKeepAnEpisodeThatOnlyOneReceiverHasReached` is new.

**Cost.** Verdicts are read once more for each old URL until the readers meet. Alerting no longer starts up to 5 s late. A leader of an earlier release ignores side readers, and may miscount as before. A storm's episode is still not taken from another state.
