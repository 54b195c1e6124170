# A possible violation between two runs is lost if both members restart in a hold

Open. `TestMembersThatRestartInAHoldLoseNoViolation` plays seed 843 of the members' stories, with [holds](bug-held-without-shard-0.md). ddd3f41 loses it too.

Epsilon is 5 ms, and a pattern names `b` and `c`.

| Time | What happens |
|---|---|
| 3 to 5 ms | `b` is on a channel. It then closes, which ends the pair. |
| 4 and 7 ms | `c` closes two runs. It is given up on in between. |
| 8.7 ms | A change of rules names `c` outright. |
| | A hold for the next change begins. |
| 9 ms | `c` starts a third run, on that channel. |
| 10 ms | `b` starts again. |

The two intervals are 4 ms apart, so they pass the four tests, and a `possible` violation is due. None is published. The audit is right to ask for it: it reports such pairs across restarts everywhere else.
The states never coexisted, and no time is wrongly `clear`. On clocks that are 4 ms apart they could have.

The cause was not traced. The place to start is `admission.resume`, which takes it that earlier versions of the pair have matched a returning member's earlier intervals with all that its partner has saved. In a hold nothing has been matched.
