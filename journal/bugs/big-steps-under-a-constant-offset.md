# Steps of over epsilon did not add up under a constant offset

**Found by** an independent test of the fixes to clocks. The second release has it too.

**How it showed.** An unmeasured sender reported five steps of -5.5 ms, under an offset that always claimed 3 ms either way. Ten pairs in ten that never coexisted were `proven`, and ten true
violations were `clear`. The same 27.5 ms in ten steps gave `uncertain`, since [the fix for small steps](steps-under-a-constant-offset.md).

**Cause.** `takeOffset` summed only steps of at most epsilon. One between epsilon and the offset's width was excused by the next offset, and forgotten.

**Fix.** Every step that only the offset's width excuses is summed, and kept as far as arrivals bear it out. A first try also summed steps under offsets that themselves reach past epsilon.
The oracle's `hedges` then showed doubt that never ended, so those are left out: they put their clock in doubt anyway.

**Tests.** `TestLargeStepsAddUpUnderAnOffsetThatDoesNotFollowThem`. `TestLargeStepsThatUndoDriftDoNotAddUpUnderAnOffset` shows that a good clock keeps its proofs.
