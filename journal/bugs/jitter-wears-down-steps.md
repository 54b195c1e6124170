# Jitter on a changing path wore down steps that stood

**Found** in the judge's test rig, while a fix for [the opposite fault](recovered-path-undoes-steps.md) was tried. It was not shown on real nodes.

**How it shows.** A clock 10 ms away reports four steps of 3 ms, and stays 12 ms fast. Its replies are 8 ms slower in every other 23 s, and each way jitters. Within minutes its doubt ends, and its time is `clear`.

**Cause,** by the code. The sum of small steps only ever falls. Each change of path sets the edge by a few measurements, and a luckier one then passes for a fall of the clock.

These are the seconds in doubt, of 1,800, with frames 500 ms apart. The fast clock should have 1,625, as it does with no jitter, and the good one of the other entry none.

| | Fast, 0.3 ms of jitter | Fast, 1 ms | Good, 0.3 ms | Good, 1 ms |
|---|---|---|---|---|
| As it is | 469 | 49 | 23 | 17 |
| The edge gives up only as much width as it moves | 1,527 | 417 | 663 | 1,445 |
| A range that is wider than the narrowest shows less of a fall | 515 | 138 | 46 | 38 |
| Both | 1,527 | 417 | 1,299 | 1,464 |

None ends the fault, and each adds doubt on the good clock, so none was kept. All three included the other entry's last try.

## Remember the first path

All three mended one change of path at a time, and the errors of many still added up.

**Fix.** When the path slows, the sum and its edge from before are kept beside the new ones. Every measurement holds the sum between what its two ends allow against that first path. When the path is as narrow again, the first sum takes over.
A memo may have no new field, so those three numbers use the places of two that are never kept with them.

| Seconds in doubt, of 1,800 | Fast, 0.3 ms of jitter | Fast, 1 ms | Good, 0.3 ms | Good, 1 ms |
|---|---|---|---|---|
| Before, with frames 250 ms apart | 602 | 41 | 3 | 0 |
| Now | 1,674 | 1,677 | 0 | 0 |
| Before, with frames 1 s apart | 940 | 328 | 1,430 | 1,474 |
| Now | 1,682 | 1,682 | 13 | 38 |

| Tried | Outcome |
|---|---|
| Allow half of epsilon for luck on the slow path | A good clock on a path that had slowed for good was in doubt for up to 1,408 s. |
| Forget the first sum once both show the steps gone | Where the two directions changed in turn, the fast clock had 96 s of doubt. |
| Let the first sum grow while the other does not count | A good clock stayed in doubt after its slow path changed again. |

**Cost.** On random paths, 106 of 300 fast clocks had over 20 s more doubt than before, and 4 had that much less. Of 300 good clocks, 70 had that much less and 13 more, by up to 270 s of 900.

**What is left.** A path that has slowed both ways for good, and then keeps changing, shows nothing against the first. And if both directions change so that the range seems to fall, the doubt can pause, or end at the next step.

**Tests.** `TestJitterWearsDownNoStepsThatStand` shows the fix. `TestJitterWearsDownNoStepsOnAPathThatNeverRecovers` was expected to fail.

**Second reading of the rewritten tests.** They are as strict: the same clock, path and seed, for as long or longer, with one more level of jitter. They also restore the judge now and then, so the two old tests were run unchanged on the fixed code, and neither bug showed.

## Ended by the new judge

Nothing wears a clock's record down but a narrow measurement. `TestTheStoriesOfEndedBugs` plays the story with the real gauge, against true time. None of its 2,373 violations is in `clear` time. Other time is `clear` where bounds exclude every match, since the contract says that with one sign "`clear` rests on bounds alone".
