# A late member's violation was dated after its evidence

**Found by** the seeded stories of `TestNoVersionOfARuleOutlivesItsTime`, in 7 of 3,000 seeds (`-sagas 3000`).

**How it showed.** After several changes of an `all` rule's group or kind, a violation that a late member brought under an older version got a `from` after its intervals ended, by up to 750 ms.

**Cause.** `keepInOrder` moves a violation that its name has passed to `RULE/via/MEMBER`, but redated it if that name had passed it too. It also redated any that was under four epsilons behind, though a search may already have dated it that late.

**Fix.** The name now grows by another `/via/MEMBER` until the violation fits, and an `all` rule's violation is moved by at most a nanosecond.
`TestALateMembersViolationKeepsItsDateThroughChangesOfGroup` has the seven seeds, and 5,000 seeds pass. Slightly more violations come under such names.
