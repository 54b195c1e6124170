# Open: history stretches a count's early witness

[The ninth check](ninth-check.md) found it, as its fault G, and has the options. A count reports witnesses before all its members have begun, and other spans only from then.
History takes a violation to last until the next verdict, so it counts the hole after such a witness as violated. That a report does so too is read from the code.

`TestASpanEndsACountsWitnessBeforeAllMembersHaveBegun` shows the hole.
