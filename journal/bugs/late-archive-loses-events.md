# Fixed: a restored holder that had not heard of a split could acknowledge its child's events

It is what [the fix for a restore across a split](nested-restore-lacks-violations.md) left, and was found by reading. Its test never showed it.

Two of a restored parent's holders took the newer roster while the third was paused or down. It returned with the old roster, and sent frames to the leader, which does not look at what it is sent.
If that was before gossip reached it, and before the parent had parted again, the parent acknowledged events that the child never got.

**Fix.** [Such archives are refused](../decisions/archives-of-different-moments.md) unless the disks are trusted. Even then the roster is taken only once every holder that is still a member has been told, and so has stopped.

**What was left.** Under `trust-disk`, a holder that was told and could not reach the newer nodes went on saving. That is [mended too](cut-holder-acknowledges-lost-events.md).

**Tests.** `TestArchivesFromEitherSideOfASplitAreRefusedUntilTheyAreTrusted` and `TestTheNewerRosterWaitsForEveryHolderOfARestoredParent`.
