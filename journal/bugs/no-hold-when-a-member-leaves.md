# A violation that ended with a leaving had no hold

An independent test of the alerts found it. A violation outlasted `--alert-hold`, and ended because a member closed. The episode resolved at once, so the member's restart
paged again. Only a `clear` renewed the hold. A predicate's end now does too, which delays such a resolution by one hold. `TestALongViolationThatEndsWithItsPredicateIsHeld` shows it.
