# A restore across an earlier release's split leaves a time with no verdicts (open)

**Found by** the [fix for this release's splits](bug-restored-split-loses-verdicts.md), by reading.

**How it shows.** The second release split a shard. The parent is restored from before that, and the child from after. Every event can be read, but the child's violations from between the parent's archive and the split are never reported.
A cursor from before them gets 410. A reader with no cursor passes over them, as over any that have expired.
`TestAChildThatAnEarlierReleaseSplitOffHasTheVerdictsThatARestoredParentLacks` is an expected failure. It shows that the child lacks them, and does not run the restore.

**Cause.** That release's child expired all that it inherited at birth, and the parent's copy is in its lost tail.

**Why it is open.** The expiry cannot be taken back at the upgrade. It dropped the names of those verdicts' predicates, and gave their numbers to others.
The child could judge that time again from its events, but the results would come after later ones that readers already have. Refusing a reader with no cursor would hide all the verdicts that are kept.
Neither was built. An independent check noted that late violations already come out of order under `RULE/via/...`, so judging that time again is **a fix left to try**. A backup of all nodes that is taken after the split avoids it.
