# Open: after an upgrade, a count can repeat a witness for a late member

**Found by** an independent test of this release's upgrade. A count or sum is violated on the sixth release, and one of its witnesses is cut off for over 5 s. That member returns after the upgrade. The same intervals then come again under a late name, and reports count two violations.

**Cause,** by reading. A count keeps a hash of each witness that may be found again. The sixth release hashed them in another way, so those are dropped when its checkpoint is read. The fence has only what was saved since that checkpoint.

**No fix was tried.** The record could keep the old hashes, and look a witness up under both.

**Test.** `TestACountsWitnessFromTheSixthReleaseIsNotRepeatedForALateMember`.
