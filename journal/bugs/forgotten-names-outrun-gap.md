# Open: some forgotten names have neither a copy nor a gap

**Found by** `TestAShardThatWasAwayHasOneGapForTheNamesThatWereForgotten`, in 3 of 11 runs under the race detector. Four crowds of names come and go while a shard is away.
Once its importer says that it has all, the lost time covers the first three crowds, and the first name of the fourth is unknown to it.

**Not traced.** Either the importer calls its copies complete too soon, or the home forgets the fourth crowd after the gap was stated, or the test looks too early.
The first step is to see whether the name arrives, or a second gap does, if the importer runs on.

The test marks just this outcome as known, and is otherwise as it was.
