# Alerts kept firing for a closed process after its list became a pattern

An independent test of the connectors closed a listed process during a violation, and then changed the list to a pattern. The old version's predicates wait for that
process and publish no end. Alerting lets go of predicates that the rules no longer have, but the pattern still matched the name, so they fired until `max_silence`.

A process that has ended, and that no rule in force lists, now counts as gone: its wait resolves, and the status decides for the episodes that it is part of.
`TestAMemberThatHasClosedLeavesWhenItsListBecomesAPattern` shows it.
