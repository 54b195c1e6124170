# After a handover, a report counted a count's time once for each group

A tester found it. A count was violated for 5 s while bystanders left and joined, just before an upgrade from 29ccf4dc. `violated_least_ns` then added up to 9.8 s.

**Cause.** The old judge had missed the violation in the four later groups, and the new one gave each a witness under `RULE/via/handover-N`. A late witness lasts as long as its intervals, unless it has a known end, and the fence gave it none.
A witness that had taken over from another had the opposite fault: the time of that was read as its end.

**Fix.** The fence ends such a witness where its group's saved verdicts end. By then the group is over, or the violation is reported again under its own name.
The tester's run now gives 5.0 s, all at once and node by node. `TestAGroupsLateWitnessCountsOnlyInPublishedTime` has both faults.

**Cost.** A few bytes in such a verdict.
