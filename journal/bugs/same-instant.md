# Many events at one reading stopped a whole shard

An independent test of the judge sent 150,000 events from each of two processes, all with one `time`. Unrelated processes were refused, and another rule's violations came 50 s late.
A review had earlier seen one step take 9 s under an epsilon of an hour.

Each opening walks back over all the partner's intervals within epsilon. Only the intervals that might match were charged to the rule, and the walk could stop only at one of those, so the rest ran free inside one entry.

The walk is now charged by the intervals that it passes, and is put off when the turn's share is used. It resumes from the position that the checkpoint already held.
With 60,000 events each, at one reading or within an epsilon of an hour, the longest entry of a pair takes 5 to 15 ms.

`TestManyEventsAtOneReadingDelayOnlyTheirRule` shows it. The work is still quadratic, so that one rule is late, and `status` names it as slow.
