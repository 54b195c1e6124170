# Fixed: to drop a closed member from a rule hid its last violation

A tester found it, and 29ccf4dc has it too. A listed member closed during a violation, and was then removed from the rule. Reads of that time lacked the violation, and the report had no line for it.

**Cause.** The old predicate is kept in case the member returns, so it publishes no end. It was also left out of the frontiers, from which readers learn how far an unended violation has gone.

**Fix.** Readers by time get a frontier for it, with no undecided time. To publish an end would have been wrong if the member came back.

**Cost.** One more pass over the predicates for each read by time.

`TestReadersKnowHowFarADroppedMembersLastViolationWent` shows it.
