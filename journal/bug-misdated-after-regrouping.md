# A late member's violation is dated after its evidence (open)

**Found by** the seeded stories of `TestNoVersionOfARuleOutlivesItsTime`, in 7 of 3,000 seeds (`-sagas 3000`).

**How it shows.** After several changes of an `all` rule's group or kind, a violation that a late member brings under an older version gets a `from` after its intervals ended, by up to 750 ms.

The likely cause is `keepInOrder`, which raises a verdict to what its name has published. No fix has been tried. `TestALateMembersViolationKeepsItsDateThroughChangesOfGroup` is expected to fail.
