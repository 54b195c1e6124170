# A new edge between shards copied all history, or published lost time

**Found by** an independent test of the core under faults.

**How it showed.** An edge was added between two running processes of different shards. One had saved 16 million events. The other shard copied them all, and the pair's standing violation came after 13 to 32 s.
If some history had expired, the shard published lost time for seconds before the edge existed, and alerted.

**Cause.** A kernel said only *that* a member waited for a partner to begin, and the judge took that to be from the oldest history kept. `loseCopy` also blamed every rule over neighbours, from the rule's own start.

**Fix.** A kernel gives the date of the predicate that waits, and a rule's term gives the date from which a process is its member. A widened pattern gains as much. The violation now comes after 0.1 s, and 423 events are copied.

**Test.** `TestANewPredicateNeedsHistoryOnlyFromItsOwnDate`.
