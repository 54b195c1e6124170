# Open: saved events become a `gap`, and are never judged

**Found by** [a second reading of the tests](tests-changed-at-the-switch.md) that changed with the judge. The contract says "Whatever is saved is judged", and allows only a refusal in its place.

**How it shows.** The time is a `gap` or lost time, and its violations are not reported. None of it is `clear`, and the events stay saved.

| When | Test that expects the `gap` |
|---|---|
| A restore from archives of different moments, across nested splits | `TestARestoreAcrossNestedSplitsHidesNoViolation` |
| Such a restore leaves a copy ahead of its home | `TestACopyThatIsFarAheadHasAGapUntilItCanGoOn` |
| A copy comes from time that has expired in the shard that takes it | `TestACopyFromTimeThatHasExpiredHereIsLostTime` |
| The new judge takes over, and its fold is longer than the last that the old one saved | `TestAFoldAcrossTheSeamGoesOnWithAViolationThatIsNotSaved` |

**Test.** Only the last is marked, since it is quick and needs no cluster. The row stands until all four are judged.

## The four have different causes

This is by reading. Nothing was built, and the first two cases have had no second reader.

**A copy from expired time is a limit.** b's home acknowledges its events, and a's shard has already deleted a's of that time, as `--retain` or `--disk` demands.

| a, in the time that has expired | Needed if all that is saved is judged |
|---|---|
| Held b's channel | A violation |
| Held another | None |

What is kept is the same in both, so only a `gap` is true. a's intervals are no longer saved, and P3's own limits say that a process is judged only as far as history is kept.
To refuse b's events its home would have to ask every other shard first, and one without a quorum would then stop all saving.

**The nested splits lose verdicts, and not their judging.** Those events were judged and reported before the archives were made. The second release's child then dropped the verdicts that it had inherited, and the restore, which needs `trust-disk`, has no other copy.
The promises call that lost time. The events are kept, so it is no limit: [judging again](archives-of-different-moments.md) was deleted with the old judge. A backtest reads those events.

**A copy that is ahead of its home is a fault.** The home has lost events that the copy has, and the sender uses their numbers again. The cure is for the home to seal that incarnation once an importer reports it, so that the sender goes on under a new one.
What the home has saved before that report would still be a `gap`, unless a restored home seals every incarnation that others copy.

**The fold is a fault too,** of at most 100 ms for a predicate, in a storm, at an upgrade. The rest of the fold has a violation, but the fold kept only its first or most certain, which is usually in the saved part.
To cite that again would repeat it. To keep each fold's last witness too would cost a copy for every violation of a storm.
