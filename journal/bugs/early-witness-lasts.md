# Fixed: history stretched a count's early witness

[The ninth check](../measurements/ninth-check.md) found it, as its fault G. A count reports witnesses before all its members have begun, and gave other spans only from then. History takes a violation to last until the next verdict, so one of 0.5 s was reported as at least 4.5.

Spans now begin with the first witness at the latest. The time after it is then a `gap` if the missing members could make up the count. `TestASpanEndsACountsWitnessBeforeAllMembersHaveBegun` shows it.

The oracle forbade any `clear` before all had begun, and so demanded the hole. It now allows one only after a witness, and only if the count falls short with each missing member counted in full. That caught a sweep that went on without those members.
