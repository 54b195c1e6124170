# A returning node copied checkpoints again and again

A tester found it, at 26c569c8, with four clusters on four cores and `--retain 5s`. A restarted node copied 13 checkpoints in a minute, and stayed unready.
The simulation shows the same with a slow machine or disk. The tester's run was not repeated, so these causes are the simulation's.

**Causes.** The log grows during a copy, so the member [chooses again](../decisions/copy-or-replay.md) after each.

- It went by the replay's pace from before the copy. That called for the next copy before anything was applied, so the pace was never measured again.
- It took every copy for 2 s and a little more, though the last had taken 9.

**Fix.** After a copy the replay is timed afresh, and the next copy is costed by how long the last one took, until the member has caught up.

| A job of the machine, and of the copy | Copies before | With the copy timed | With both | If it only replays |
|---|---|---|---|---|
| 20 and 400 ms | 14, unready after 2 minutes | 1 | 1 | ready |
| 80 and 50 ms | 17 | 17 | 2 | ready |
| 120 and 150 ms | 42, unready | 42, unready | 12 | unready |
| 50 and 400 ms | 14, unready | 14, unready | 14, unready | unready |

The copy's cost was the first guess, and mended one row. In the last, the member cannot keep up either way, and copies keep its backlog bounded.

**Test.** `TestAReturningMemberDoesNotCopyAgainAndAgain`.

**Cost.** A second copy that is needed may begin a quarter of a second later.
