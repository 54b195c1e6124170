# A violation that the first release ended by a change of rules had no length

A tester found it at 29ccf4dc. A violation stood for 5 s until its edge was removed. After the upgrade, neither a report nor a read by time had it.

**Cause.** That release published no last span, and a stretch ended only at a next verdict.

**Fix.** The rebuild ends each stretch whose predicate no longer runs, at the newest change of rules. Only that date was kept. So after more than one change it is an upper bound:
it then counts in the estimate and in `violated_most_ns`, and not in `violated_least_ns`.

`TestAViolationThatTheFirstReleaseEndedByAChangeOfRulesKeepsItsLength` shows it.
