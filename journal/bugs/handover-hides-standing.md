# A standing violation got only a late verdict at a handover

A tester found it at 29ccf4dc. Processes were sealed for silence after the last checkpoint, and returned during a rolling upgrade with a clash that had begun in their silence.
Each pair got `RULE/via/handover-N`, and its own last verdict stayed the `gap`. The alerts resolved, and reports of later time lacked violations that still stood.

**Cause.** Seals are not in the log, so the new judge dates the violation in time that is published. The fence renamed it, and a judge says nothing more while a violation stands.
The same held for any violation that a new judge finds and the old did not, and for one that the old judge ended sooner.

**Fix.** The fence keeps the new judge's last violation from before the saved verdicts end. It publishes it again from there, under the predicate's own name, once it is known to last that long.

| Option | Why not, or why |
|---|---|
| Put seals in the log | The last release's logs have none, and judges differ in other ways too. |
| Publish it again as it passes the fence | Its intervals are open then. It may end before the saved verdicts do, which would be a false alarm. |
| **Wait for the predicate's next verdict, or for its frontier** (chosen) | The machine shows the fence the judge's frontiers once a second, while any post needs that. |

My first plan followed every verdict that the rehearsal's queue sifts. One from beyond the saved verdicts would then have wiped out the standing one before the queue was drained.
So only those that begin by the post count. A fold is not published again, since the next follows within its own length.

**Cost.** The seams' format is 2, and 1 is read. The second verdict comes up to a second after the handover, and counts as another violation, as at a change of rules.

`TestAViolationThatBeganInASavedGapStandsUnderItsOwnName` shows it, and `TestOnlyNewsPassesTheFence` has the other cases.
