# After an upgrade, a pair's violations were `uncertain`

An independent test of the operator's tools upgraded a cluster of the first release, some of whose history had expired. One sender of a pair gave `hlc`, and the other did not.
None of the next ten violations was reported. Each was `uncertain` with reason `relay`, though nobody had sent a message. That lasted until the second sender had saved about 128 more events.

The search for a chain goes back through a process until an HLC, a clock bound or an arrival stops it. This sender had no HLCs or bounds, and the first release saved no arrivals.
So the search reached the expired events, and gave up.

Stopping at any event without an HLC would be wrong, since a sender may give one only with its receipts. But each chunk's memo already held the stream's newest HLC, in both releases too.
The search now stops at such an event if that HLC shows that nothing can have been received since its target. One new bit of the memo marks a stream whose past is unknown, as in a file that starts midway.

A sender whose HLCs a fast clock had dragged met the same fault. An event with no arrival is now also ruled out by the arrival of the next.
Such a pair can still be `uncertain` until 1 s after the first new events of the processes that are searched, since nothing dates their old ones any earlier.

`TestTheExpiredPastOfASenderWithoutHLCsHidesNoViolation` and `TestAnArrivalRulesOutTheEarlierEventsThatHaveNone` show the fault. `TestASenderThatGivesHLCsOnlyWithReceiptsIsStillOrdered` guards against stopping too soon.
