# A member with wide offsets left its groups too early

**Found by** an independent test of the core.

**How it showed.** An unmeasured member's clock was stepped back 2 s and set right, or was 2 s slow throughout. Its offsets allowed for that, and it closed. Its pairs ended up to 2 s early.
A true violation in that time had no verdict, and an `all` rule reported `possible` outages of the others.

**Cause.** Under offsets that confirm nothing, events get their earlier labels, and later ones make up the time. None follows the last. A step forward also counted twice, and counted even if it undid a fall that the labels had left out.

**Fix.** The last label is the latest that the offset and the arrival allow (`latestEnd`). So is that of a clock which leapt unreported, whose labels are early by the time between two readings.
A reported step forward counts once, and only beyond such a fall.

**Cost.** If the last frame is late, as much of the next run can be `uncertain`, up to the reach of the offset. Fast nodes [have the same effect](close-dated-late.md).

**Tests.** `TestAClockWithWideOffsetsIsInDoubtUntilItCanHaveClosed`, `TestAStepThatIsUndoneUnderWideOffsetsDelaysNoVerdict` and `TestAClockThatLeaptIsInDoubtUntilItCanHaveClosed`.
