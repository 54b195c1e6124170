# No fault: names with neither a copy nor a gap had never been saved

**Found by** `TestAShardThatWasAwayHasOneGapForTheNamesThatWereForgotten`, in 3 of 11 runs under the race detector. Four crowds of names come and go while a shard is away.
Once its importer said that it had all, the lost time covered the first three crowds, and the first name of the fourth was unknown to it.

**Traced.** In the runs that failed, the home kept 994 names and the importer had all 994, also a second later. In those that passed, the home kept 1,005, or none.
The test's frames were then checked for their results. The home had refused six of the fourth crowd as too old, since it had just forgotten the third, and had closed the time up to a second after it.
How much a squeeze forgets turns on the home's own ticks, which is the chance. None of the three guesses was right: that the importer ends too soon, that the home forgets after stating the gap, or that the test looks too early.

**The test** took every frame for saved. It now demands a copy or lost time for each name that was, that any other was refused as too old, and that at least 950 of each crowd's thousand are saved.
Six of its next eight runs under the race detector had such refusals, and all passed.
