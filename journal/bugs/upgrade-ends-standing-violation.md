# An upgrade just after a change of rules ended a standing violation

**Found by** an independent test of this release's upgrade. On the sixth release a pair's rule was changed while it was violated, and the nodes were upgraded within about 10 s. The alert resolved, and the report had 2.2 s of 23.

**Cause.** The new judge marks the old version's last span `ended`, and the sixth did not. The fence let any new end through, dated after the saved verdicts, and so after the violation that the next version had reported again.

**Fix.** An end is dropped if the saved verdicts have gone on from it.

**Test.** `TestAViolationStandsThroughAChangeOfItsRuleJustBeforeAnUpgrade`. The seeded stories had changes of rules, but only ones that renamed the rule.
