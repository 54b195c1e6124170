# Ended: `explain` replays a cluster's verdict on another judge

A second reader of [the change of `check`'s judge](../decisions/check-on-the-new-judge.md) pointed this out. `explain` says `reproduced` if `check` gives the verdict from its export. Shards still run the old judge, and [the two differ](../measurements/two-judges-compared.md) where a clock is in doubt, and where epsilon proves between a measured clock and one that gives offsets.
It then says that the trace does not give the verdict. That is true, but its note blames evidence outside the trace.

To replay on the old judge would make `reproduced` untrue of the command that `explain` prints. It ends when shards run the new one. `monitor.asChecked` should then leave the tests.

`TestAClustersVerdictOnADraggedClockIsReproduced` is expected to fail.

**Witnesses too.** With all 200 seeds of `TestEveryGeneratedViolationIsReproduced`, 2 of 6,486 of the cluster's violations were not reproduced (seeds 21 and 189), both of an `all` rule. I take it that the new judge cites another witness of that moment, and did not trace it. Seeds with such a rule now explain `check`'s verdicts. Undo that when shards run the new judge.

**How it ended.** Shards run the judge that `check` does. `asChecked` and the expected failure are gone, and `explain`'s tests take their verdicts from the engine itself. `explain` also labels its trace with the new clocks, and starts each with the state that the cluster had.
