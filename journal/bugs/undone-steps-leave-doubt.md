# Small steps that were undone one by one left a good clock in doubt for good

A tester found it while trying [the fix for worn-down steps](jitter-wears-down-steps.md). A clock 10 ms away, with 1 ms of jitter, stepped back by 3 ms four times, and later forward four times. A violation five minutes after was `skew`.
On a steady path that showed in 30 seeds of 30, at 29ccf4dc too. On one that slowed for 35 s, that fix took it from 3 to 26, because it kept the sum exact enough to meet the same fault.

**Cause.** The clock's home follows small steps, and only the sum's edge remembers where they began. A lucky measurement wore 0.2 ms off the sum, so the last undoing step changed its sign. The sum then began anew from the home, which lay 12 ms from the right place. The undoing steps looked like new ones that stood.

**Wrong guess.** The tester and I first thought that jitter had worn away most of the sum. A print of the state showed 11.8 ms of 12.

**Fix.** A step that undoes the rest of a sum takes the home back to where the sum began. It does so only if that is label time, to within a quarter of epsilon, and the edge was taken on a path as quick as usual. An earlier release's events keep their labels.

**A first version gave false `clear`.** It took any place that was nearer to label time than the home. Slews that no measurement shows falsify that place, and my search had steps alone. A second tester mixed in slews and wrong nodes: 14 of 750 stories had over 30 s more false `clear`.
Now 1 of 1,000 has, under nodes that are 8 ms out. `TestAHomeIsNotTakenBackToAPlaceThatSlewsHaveFalsified` is one of the 14. A clock that began away from label time, or runs under wrong nodes, can still stay in doubt. That is listed, with `TestUndoneStepsLeaveNoDoubtOnAClockThatBeganALittleFast`.

**Test.** `TestSmallStepsThatAreUndoneOneByOneLeaveNoDoubt`. The tester's script now shows it in no seed, on either path.

**Cost.** A few comparisons for each reported step.

## Ended by the new judge

A record is a plain sum of steps. `TestTheStoriesOfEndedBugs` plays the story with the real gauge, against true time. None of its 1,013 violations is hidden, and 0.03% of the time on good clocks is `uncertain`.
