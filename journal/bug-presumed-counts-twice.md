# An alert counted a violation twice across a failover

The full test run found it once: `TestAlertmanagerHearsOfAnEpisodeThroughFailovers` got 6 proven violations of 5. The episode was dated by its fourth violation, so the status had shown that one before any verdict was read.

**Cause.** Such a violation is counted at once, and marked so that its verdict is passed over. The count was saved for the next leader, and the mark was not. This fits that run, which was not replayed.

**Fix.** The mark is saved too, in an optional field. `TestAViolationThatTheStatusShowedFirstCountsOnceAcrossAFailover` forces the race.
