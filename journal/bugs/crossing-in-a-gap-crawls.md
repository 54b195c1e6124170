# Fixed: an `all` rule went through crossed changes by the nanosecond

A tester found it, and 29ccf4dc has it too. Two members changed within epsilon, against the order of a message, while a third was in a gap. Each millisecond between them took 3 s, so a later violation was over 60 s late.

**Cause.** A search that finds a crossing moves on by 1 ns, and then covers the time for which it stands. In a gap it keeps no finding, so it found the same one again. It now looks for none in time that is doubtful anyway, which costs nothing.

`TestAGroupsSearchTakesTurnsByItsEventsAndNotByTheirTime` bounds the turns of every kind of group under close changes, restarts, closes and errors. In 18,000 seeds it found no other such crawl.
