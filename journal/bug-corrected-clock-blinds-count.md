# Fixed: a clock that was stepped right left its partners in doubt

A tester found it, and [the fix for a second bad clock](bug-second-fault-ends-doubt.md) made it. An unmeasured member started 300 ms slow, heard two others, and was stepped right. Their violation of a count was then only `skew`, for ever.

**Cause.** The step looked like a clock that went wrong to meet its partners, so the disputes stayed open, and the count blamed both ends of each.

**Fix.** A count spares the partner once the other end's steps make up the whole lead, if that end's arrivals are then prompt or the partner has fine bounds. The dispute stays open, since ending it would trust a clock that steps back to its error.

**Cost.** Suppose that the partner is the one that is fast, the other then steps as far, and the frames of both are delayed by at least that much. The evidence is the same, and the partner is trusted. So is one whose `offset` is false. A trace with neither arrivals nor offsets keeps both in doubt.

`TestAClockThatIsSteppedRightLeavesNoDoubtOnItsPartners` shows it.

**Second opinion.** The trust adds no new limit. Its twin needs an unmeasured clock whose lead is hidden by late frames, or a false `offset`, and either is trusted when there is no message at all.
