# `no-quorum` resolved while most disks were still stuck

It showed in a rerun of a tester's script that holds two nodes' syncs: in 2 of 4 runs, and 1 of 3 at 29ccf4dc, all nodes sent `resolved` at once, and soon alerted again.

**Cause.** One good look ended an episode. A replica counts as stalled only after 2 s, probably anew after an election. That part is not traced.

**Fix.** A trouble resolves once it has been gone for 4 s. `TestAMomentsReliefResolvesNoTrouble` shows it.

**Cost.** Each resolution comes that much later. `/readyz` may still pass for that moment.
