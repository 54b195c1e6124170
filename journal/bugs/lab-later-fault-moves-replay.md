# A later fault moved an earlier convergence, by way of the replay

A tester found it; 72dd538e had made it. A crash or perturbation that was added after a convergence moved it, in 25 to 32 of 664 runs. A later pause or partition could undo one, and flip the winner.

**Cause.** A lull counted if a crash or a change of state struck in it, or in [its replay](lab-idle-strike.md). So a strike after its real end could pass it, and a pause could take away the strike that had.
A harmless stale read did the same, as it draws a tower's random numbers and so moves its hops.

**Fix.** A state is legitimate if its lull would last for a `hold` with no fault beginning after it. That depends on nothing later. The true states say which lulls count, and each view only dates them, so the code that matched strikes against clock error is gone.
The simulator forks its world at each lull, in place of playing from the start, so the limit of 32 replays is gone too.

| Option | Why not |
|---|---|
| Count no strike in the replay | A later pause can still end the lull before the strike that passed it. |
| Pass a lull once any fault changes its states | A pause of 1 ms that delays a hop makes a restless run converge. |
| The same test alone for recovery | It plays a whole `hold` for each fault. So a recovery also ends where a lull lasted, or was struck, and a later fault in that very lull can still move it. |

**Cost.** `tidewell.yaml` takes a fifth more CPU, and `hopping.yaml` two thirds more. A lull that a pending stale read is about to end no longer counts, so Tidewell's lock-free convergence at 10 a second went from 2.47 ms to 2.91, and has no winner. At 100 it went from 4.49 to 6.88.
`live` cannot replay, and its range missed the replay's answer in 2 of 302 scenarios. So its `max` now counts no lull that a fault struck, as a crash can also make one last, and it names fewer winners.

Convergence tests only the start of a lull. One that lasts only because a crash stopped the tower that was to end it does not count, even from that crash on.

**Tests.** `TestNoLaterFaultsChangeATrueConvergence` appends faults of every kind, and failed for 16 of 302 seeds. Its first version failed for none: it takes hops, and two kinds of fault in one lull.
The plain recomputation checks each fork against a whole run of a shortened schedule. Three cases of `TestConvergence`, which has no replay, demanded the narrower `max`.

**Live runs.** A tester's recomputation had differed in five live runs, whose traces are lost. Of 116 runs of random scenarios with every kind of fault, none differed when crashes were dated as they happened, and 2 did when they were dated by the schedule.

What was left is [fixed in `sim`, and a limit in `live`](lab-fault-in-a-lull.md).
