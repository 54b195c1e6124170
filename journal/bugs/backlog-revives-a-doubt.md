# A backlog revived a doubt that measurements had ended

An independent test of the core saw, in random load, that a returning process's violations in its gap were not reported. In a rerun, its partner had once received a message with a dragged HLC from a relay that crashed.

The running predicates had ended that doubt at the next narrow measurements. A predicate that began later, as one does at a return, took it up again, and tested it only against the clocks at its start.
A backlog's measurement is carried and confirms nothing, so all the backlog was `uncertain`. An early direct message did the same to an `all` rule.

A predicate that begins beside a carried frame now also looks for confirming measurements since the last early or dragged receipt. The doubt stays if those have expired, or if the HLC has been dragged since.
`TestAPredicateThatBeginsInABacklogRevivesNoDoubtThatMeasurementsEnded` shows it.
