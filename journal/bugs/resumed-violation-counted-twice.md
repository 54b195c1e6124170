# An alert counted a resumed violation again

**Found by** an independent test of clients. No release had it.

**How it showed.** A count was violated without a break, while one member was cut off twice. The alert said "3 proven", and the report said 1.

**Cause.** A violation that still stands when a silent member returns is published as an extension. Reports and metrics leave those out of their counts, and alerting did not.

**Fix.** An extension is counted only in an episode that has counted nothing, as when the first verdict had expired.

**Test.** `TestAViolationThatResumesIsCountedOnce`.
