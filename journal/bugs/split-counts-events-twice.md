# After a split, status counted forgotten processes' events twice

A tester of the core found it at 70e4bbc4: 100 events became 200.

**Cause.** Both halves inherit the count of events, and each subtracts those of the other's processes. Neither could subtract those of processes that were forgotten.

**Fix.** The child counts all of those as copies. A shard that has already split keeps its count.

`TestASplitCountsTheEventsOfForgottenProcessesOnce` shows it.
