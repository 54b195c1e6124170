# Small steps never added up under a constant offset

An independent test of the clocks had a sender report twenty steps of -0.9 ms while its offset always claimed 2 ms either way. States that lay 5 ms
apart were `proven`, and true overlaps were `clear`.

Each offset overlapped the last one moved by the newest step, so it counted and acquitted that step. Now the steps that offsets do not follow are
summed (`denial.unowned`). Past the offset's width it proves nothing, and past epsilon too they count as one step that it denies.

Dropping the overlap test altogether was tried first. It kept honest wide offsets around a step in doubt too long.

`TestStepsAddUpUnderAnOffsetThatDoesNotFollowThem` shows it. A first version doubted good clocks that undo their drift by steps, under an offset that never moves. So the sum is
kept only as far as arrivals have moved with it. The cost: in a trace with no arrivals, such a clock is in doubt once its steps have added up.
