# After an upgrade, a count repeated a witness for a late member

**Found by** an independent test of this release's upgrade. A count or sum is violated on the sixth release, and one of its witnesses is cut off for over 5 s. That member returns after the upgrade. The same intervals then came again under a late name, and reports counted two violations.

**Cause.** A count keeps a hash of each witness that may be found again. The sixth release hashed them in another way, so those were dropped when its checkpoint was read. The fence has only what was saved since that checkpoint.

**Fix.** The record keeps the old hashes, and replaces one when its witness is found again. Like the sixth release, it may forget one after 64 others.

**Test.** `TestACountsWitnessFromTheSixthReleaseIsNotRepeatedForALateMember`.
