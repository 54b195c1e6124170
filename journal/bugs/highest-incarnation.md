# One request could lock a name for good

**Found by** a tester, at 29ccf4dc.

**How it showed.** After an event of incarnation 2^64 - 1, no restart could get the name back.

**Cause.** A run takes a name by the next higher number, and there was none.

**Fix.** A node refuses a first event above a limit that rises each microsecond, and reaches 2^64 - 1 in 2116. A fixed limit would have had the same fault. The check is not the judge's, so saved logs replay as before.

**Test.** `TestAllSendersTreatTheClustersAnswersAlike` finds the highest number that is taken, and has each sender outbid it.

**Cost.** Numbers within 2^53 of the top may be refused. A name that is locked already stays so until it is forgotten.
