# A tie of three never ended

**Found by** a tester, at 29ccf4dc, after [a fault of the judge](replicas-differ.md) gave three results.

**How it showed.** The shard answered 503 to writes and reads, through waits and restarts. The documented cure, to empty one folder, failed in 5 of 10 ties.

**Cause.** Only an outvoted replica repaired itself. An emptied one replayed the log, and so reached a fourth result.

**Fix.** Once three replicas with one judge have compared at one entry and none has a majority, one of them copies another's checkpoint. Those two outvote the third, which repairs itself as before.
Saved verdicts are batches in the log, so they stand whichever state is copied. The one to give way is that which has saved the fewest, and then that with the highest ID.
Saved counts differ only where a batch holds just a checksum, and then the replica that lacks the verdict is the one to go.

**Tests.** `TestATieOfThreeEndsByItselfAndChangesNoSavedVerdict` gives three real nodes three judges. `TestOneReplicaAtMostGivesWayInATie`.

**Cost.** If two machines are faulty at once, a faulty one's unsaved verdicts may be seconded by its own copy. A tie of two still waits for the third, which can tell them apart.

**Options not taken.**

- An operator's command that names the replica to keep. The operator has no evidence either, and the shard is down until someone wakes.
- Both losers copying from a chosen winner. Replicas vote at different entries, so they might choose differently, and all three give up their state. With one giving way, a lender is always left.

**Reads paused during a tie,** as a review found, and one of two lasts until the third node returns. Saved verdicts are the log's, whichever judge is right, so a tied replica now gives them to followers. `TestReadersGetTheSavedVerdictsDuringATie` shows it.
A read that does not follow was at first left with its 503, since it promises the verdicts of every acknowledged event. It now gets the saved ones and then that error, as any read that fails midway does.
To end it normally would let a missing violation pass for none. It waits 2 s first, as for an election. The test also reads through a node with no replica.

**Reads by time kept their 503** at first, since they need the replica's own account of what is undecided. They now go the same way, and call the whole period undecided.
The index also has the disputed judge's verdicts, and one of those could end a saved violation before the period. A client that resumed after the tie would then have missed it in silence. So in a tie a violation lasts until a saved verdict or its own intervals end it (`TestNoUnsavedVerdictEndsAViolationInATie`).
The cost is that such a read may have one that turns out to have ended. A read that follows from a time, and a report, still get 503: neither has an end at which to say that it was not exact.
