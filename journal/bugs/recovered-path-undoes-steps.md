# A path that recovered undid small steps

**Seen.** On starved cores, a client 10 ms away reported eleven steps of 0.9 ms, ten seconds apart. Its doubt ended with the clock 9 ms fast, and 6 of 20 true violations were `clear`.
Four more runs did not show it. The third release has the same fault.

**Cause.** [The sum of small steps](small-steps-add-up.md) watches the outer end of the measured range, against an edge. When the path slows for 16 measurements, the edge moves out with it.
When the path recovered, the edge stayed out, so the end's return was taken for the clock's. A delay of 6 ms was enough.

**Fix.** The edge remembers the width of its range. A clock that moves leaves the width alone, so as far as the range has narrowed, a fall of its end moves the edge and not the sum.

| Version | Wrong, of 72 slowings of 3 to 100 ms, either way or both, before, amid or after the steps |
|---|---|
| Before | 52 |
| The width saved under `Since(21)` | 47. Memos have their own version, so a restore lost it. It now has a flag. |
| The edge moved only when the sum is measured | 6. `undoneBy` looks at the edge before that. |
| The edge moved first | 0 |

A first test, with steps a second apart, passed without the fix: those add up before the clock's home can follow them.
`TestAPathThatRecoversUndoesNoSmallSteps` shows the fault, and `TestStepsThatUndoDriftDoNotAddUpOnAPathThatKeepsChanging` guards the other side.

**The cost.** What a clock drifts during those 16 measurements is taken for the path's change, and a recovery no longer wipes it out. So a good clock that undoes its drift by steps, on a path that is
slower than epsilon and keeps changing, can come into doubt. At 50 ppm, with a slowing every 46 s, that took five minutes with frames 500 ms apart, and did not happen in that time with frames 100 ms apart.
Giving back only what the edge had moved would be exact there, but would leave the fault for a path that was slow before the first step.

## Most of that cost is gone

A tester showed at 29ccf4dc that a clock which was never 0.6 ms out came into lasting doubt within a minute, and hid 24 of 24 violations. The change of path was taken from the nearest of the 16 measurements,
but set against the sum at the last. Steps that stand move the later measurements out, so the nearest is an early one either way. It is now set against the sum at the first, up to epsilon less.
See `TestSmallStepsDuringAChangeOfPathDoNotAddUp`.

Each change of path can still misjudge the sum by one step. With a hundred such slowings in 20 minutes, that clock was in doubt four times for 3 s. Its evidence then fits steps that stood, on a path that changed by a little less.

## Left in the first judge: rare frames

The guard test has its frames 500 ms apart again, and passes. Played for 30 minutes, its clock is in doubt for this long:

| Frames apart | 100 ms | 250 ms | 500 ms | 1 s | 2 s |
|---|---|---|---|---|---|
| Seconds in doubt | 0 | 0 | 7 | 820 | 24 |

Each slowing takes the drift of 16 measurements for a change of path. To credit any fall that leaves the width alone would mend that, but jitter in both directions would then wear down steps that stand, and give a false `clear`.

**Tried.** Among the 16, count a nearer measurement only as far as it is also narrower. With frames 1 s apart, 820 s of doubt fell to 7, and with 0.3 ms of jitter 1,430 fell to 222. At 2 s nothing changed, and the test still failed.
It needs one more field in a memo, which the fourth release must still read, and was not kept. The same runs showed that [jitter already wears down steps that stand](jitter-wears-down-steps.md).

**Partly fixed.** The sum now [goes back to that of the first path](jitter-wears-down-steps.md#remember-the-first-path) whenever the path recovers. With frames 1 s apart the 820 s fell to 0, and at 2 s the 24 stayed.
See `TestStepsThatUndoDriftDoNotAddUpBetweenRareFrames`. A path that never recovers is as it was, and `TestStepsThatUndoDriftDoNotAddUpOnAPathThatNeverRecovers` was expected to fail.

## Ended by the new judge

Steps that add up are one sign, which hides nothing. `TestTheStoriesOfEndedBugs` plays the story with the real gauge, against true time. None of its 2,373 violations is hidden, and no time is `uncertain` but near misses.
