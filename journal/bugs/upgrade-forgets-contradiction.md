# An upgrade forgets that a message contradicted an `offset` by under epsilon

**Open. Found by** an independent test of upgrades.

**How it shows.** A slow process has a false `offset`. While the sixth release runs, its partner's message reaches it under epsilon early. Long after the upgrade, a true overlap of 1 ms is `clear`, and states that missed each other by 1 ms are `proven`.
The sixth release is wrong there too. A message that comes after the upgrade does count.

**Cause,** by reading. That release named an early sender only if it was over epsilon early, and `inheritLeads` gives leads only to those named. The drag is kept, but it may be anyone's, so the offsets still refute, and prove what epsilon would.

**Test.** `TestTheSixthReleasesSlightContradictionIsKept` is expected to fail.
