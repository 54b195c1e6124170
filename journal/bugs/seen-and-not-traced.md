# Faults that were seen or suspected, and have no test yet

Each came from an independent test or from reading, while the sixth release's bugs were being fixed. Move one to its own file once it is traced.

## Wrong answers and losses

| What | Evidence |
|---|---|
| Violations of good clocks lay in `skew` after power cuts and on starved cores. [One cause](queue-sets-clock-adrift.md) was found by simulation, and is open. | The real runs did not repeat, so it may not be the only one. |
| The third release's Python client drops its unsaved events after an expired resend. | Repeats |
| `skewmon_verdicts_total` was one too high after a split and an upgrade. | 1 of [162 stories](../measurements/upgrade-stories.md), and once before |
| A stretch lacks its proof after an early message between true offsets. A group has 0.3 ms of needless `skew` after a witness. | Seed 900000 of `TestStretchesAgreeWithTrueTime/lists`, and 900082 of `TestAgreesWithOracle/everything` |
| Violations between true offsets lack their proofs, and a count's report has fewer than the checker counts, perhaps by its extensions. | `test/blackbox -seed 7102 -shards 3 -rate 100`, once, on two starved cores. It also takes a reworded rule's empty `ended` span for `clear` time, which is its own fault. |
| `test/blackbox` fails with `-shards 3 -rate 100` and seed 7102, mostly in ways that it does not on the sixth release. | Of 27 to 45 violations "in `clear`" a run, the three that were traced are empty `ended` spans that the checker misreads. It also counts extensions, and expects the proofs that [a contradicted offset](../decisions/what-mends-an-offset.md) now costs. Five that `check` proves and the cluster calls `possible` are not traced. |
| The first story of an early seal, with pairs on the fifth release, still lacks its lapse. | Its rewritten test lifts the disk's limit before the handover, so it is easier. It may only be expiry. |

## Time and memory

| What | Evidence |
|---|---|
| Between machines, all verdicts fell 1.4 s behind while the lead moved three times in 13 s. | [One run of three](../measurements/slow-messages.md#on-separate-machines) |
| Candidates that wait for a relay take under 20 bytes each, with no bound before `max_silence`. | By design so far |
| A report with no `top` holds its whole answer in memory. | Read |
| `verify --upgrade-from` had verdicts over 10 s late, on three shards. | 2 of 3 runs on an overloaded machine |
| Reading 3M keys of long lists for the first time holds up a shard on one core for about 20 s. | [One run](idle-lists-stop-shard.md) on a busy machine |
| A read that stops waiting for verdicts after 3 s does not say so. | [Documented](../decisions/steady-ci.md) |
| Under a token's rate, both Go clients left events unsaved for over 20 s. | 1 of 14 runs. Starved cores were not ruled out. |
| With two shards, a storm and one kill, the last verdict came 37 s after sending had ended. | One run. Starved cores were not ruled out. |
| With late senders, a storm's violations came unfolded. | Up to 530,000 of them |
| Bridges ran on for a minute, since their calls to the nodes that had already taken over timed out. | Three tests of `second/across-split`, in one run on a busy machine. Starved cores were not ruled out. |
