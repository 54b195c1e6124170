# Fixed: `clear_since` reached back over time that a dropped edge had yet to judge

**Found by** an independent test of changes of rules, as a lead, and then by a new property test: seed 191.

**How it showed.** A change dropped an edge while one of its processes was down. `rules status` called the rule clear since before that process had ended. The edge later published a `gap` there, or once a proven violation from a restart that was saved late.

**Cause.** A predicate that waits only for processes which have ended does not count as running, so that it holds up no status. Only the trouble that it had already found went into `clear_since`.

**Fix.** Until such a predicate is decided, the rule is clear only since its end.

**What remains.** A pattern's member may come unannounced, and a `gap` is widened backwards by epsilon, so either can lie in time that the status had called clear. In those seeds the status never contradicted a verdict that was already out.

**Test.** `TestNoVerdictContradictsTheTimeSinceWhichARuleIsClear`.
