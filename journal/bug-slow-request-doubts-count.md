# Open: one slow request leaves a count in doubt that the others make clear

**Found by** restoring an assertion that [another fix](bug-coarse-frame-is-clear.md) had taken out. It was shown in the detector, and not on real nodes.

**How it shows.** Under `at_least: 2`, one member posts 3 s of events in a request that takes 330 ms, and its next 12 s later. All clocks are right, and no other member ever holds. Those 3 s are a `gap` for good, in groups of 2, 3 and 20.

**Cause.** The count goes on without that member after 5 s. The span that awaited its next measurement is then published as a `gap`, without asking whether it depends on that member.

**Left to try.** Count the member as true for that time, as for any other doubt. No fix was tried.

`TestASlowBatchLeavesClearACountThatTheOthersMakeSo` is expected to fail.
