# Fixed: a late predicate gave the pair's own verdicts between its turns

Fresh seeds of `TestGivingUpOnAProcessClearsNoStretch` found it. Under `for`, `RULE/via/PROCESS` had `clear` spans, and one `gap` twice.

**Cause.** A late predicate drops what is not news, but did so only within a turn. Stretches are also settled between turns, as when a sender falls silent or the judge finishes. [Following a stretch past the gap](stretch-over-gap-end-missed.md) made more time for that.

**Fix.** Both paths use the same filter. It costs nothing.

`TestALatePredicateGivesOnlyNewsOutsideItsTurns` shows it.
