# Steps of over epsilon do not add up under a constant offset (open)

**Found by** an independent test of the fixes to clocks. The second release has it too.

**How it shows.** An unmeasured sender reported five steps of -5.5 ms, under an offset that always claimed 3 ms either way. Ten pairs in ten that never coexisted were `proven`, and ten true
violations were `clear`. The same 27.5 ms in ten steps give `uncertain`, since [the fix for small steps](bug-steps-under-a-constant-offset.md).

By reading, `takeOffset` sums only steps of at most epsilon, so one between epsilon and the offset's width is excused and forgotten. No fix has been tried. `TestLargeStepsAddUpUnderAnOffsetThatDoesNotFollowThem` is expected to fail.
