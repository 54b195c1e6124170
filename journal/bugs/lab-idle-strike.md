# A fault that changed no state flipped the lab's winner

**Found** by a tester, at fd1cfd73. 29ccf4dc has it too.

**How it showed.** With 30 hopping towers, two pauses of 1 µs turned "Locking is ahead by at least 90.3 ms" into "Lock-free is ahead by 0.312 ms". Every run had the same states at the same times.

**Cause.** Any lull in which a process stopped or a message was hit passed for legitimate, however it then ended. The test of idle faults tried only those that hit no message.

**Fix.** Such a strike passes a lull only if the lull lasts in a replay without it (`measure/replay.go`). It never passes one that ends with the run. With no replay, the lull counts in the figure and not in `max`, so the range holds both answers.

| Option | Outcome |
|---|---|
| Strike when a tower that lacks news, or was held, changes its state | Rejected on paper. A lost update makes a tower hop to another free channel, which would still pass a restless run's lull. |
| Pass a lull only if the step that ended it lacked news | Rejected on paper. A fault moves the later hops too, so a late partition could again undo a convergence. |
| Replay for every lull | The work grows with the square of a run's length. Hence the limit of 32, spent first on convergence. |

[A later fix](lab-later-fault-moves-replay.md) leaves every later fault out of the replay, and needs no limit.

**Tests.** `TestAFaultThatChangesNoStateChangesNoFigure` adds slight faults to random scenarios, and demands the same true figures wherever the true trace is the same. `TestWithoutAReplayTheRangeHoldsWhatOneWouldShow` stands for the live engine.

**Cost.** Up to 32 more plays of a run's towers, without the detector. On `live`, fewer winners under pauses and network faults.

**Limit.** On `live`, and past 32 replays, a slight fault can still move the figure within its range.

**Second opinion.** A limit on `live`, where no run shows what would have happened without the fault. The 32 replays are a budget, and no limit. Neither gives a wrong winner while the range holds both answers.
