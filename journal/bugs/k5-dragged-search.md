# A violation cited intervals that saved messages order

The project's own review had listed this as a limit, and an independent test of the clocks showed it on a cluster. `a` closed its state and told a relay, which told `b`, and `b` then opened.
The pair was reported all the same. A fast clock had dragged the HLCs, and the relay's slow clock stepped forward while it held the message for 300 events.

Past 128 events, the search stopped by two guesses: that the time which passes on a relay's clock is true, and that the pair's own clocks agree. The second also missed a chain that took as long as its origin was fast.

Both guesses are gone. A long search now stops at an event that had arrived, or was measured, before its target can have happened. A trace with no arrivals has no such point.
There each search would read the whole past again, so a predicate keeps a `Ground` of what its long searches have ruled out.

`TestAChainOrdersAPairWhateverItsRelaysClockDoes` and `TestAChainOrdersAPairThoughItsOriginIsFastByAsLongAsItTakes` show the fault. `TestWalksUnderDraggedHLCsDoNotReadTheSameEventsAgain` bounds the work.

**Cost.** For a target that nothing measures and whose HLC was not dragged, a search reads up to 1 s of its relays' events, where it read about 10 ms. A lost relay in that time now makes the pair `uncertain`.
Such a target is still taken to be under 1 s ahead. A greater lead goes unnoticed only if every one of its frames is late by as much.
