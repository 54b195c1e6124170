# A token's rate did not bound its history

**Found by** an independent test of clients and teams. Fixed for events, and **open** for verdicts.

**How it showed.** 50 quiet towers under rates of 31 kB a second stored 173 kB a second. With `--disk` sized by the rates, another team's violation expired after 54 s of its 150. One careless rule's verdicts do the same in 10 s.

## Events

**Cause.** A frame was charged for its body. A heartbeat's has about 5 bytes, and is stored with a header, a measurement and a place in the index.

**Fix.** Frames, key frames, new incarnations and batches are charged about what they store (`model/grant/cost.go`). An HTTP request pays that or its length, whichever is more. The same towers now store 24 kB a second, and the violation is kept.

**Cost.** A rate carries fewer small frames, and an HTTP request of one event costs about 420 bytes. By itself the charge would have had most heartbeats refused, so [clients are slowed](rate-harms-its-team.md) instead.

**Test.** `TestARateBoundsTheHistoryOfItsToken`.

## Verdicts

They are charged to nobody. Each way to bound them was weighed, and none was built.

| Option | Why not |
|---|---|
| Charge them to the tokens of the rule's set | That refuses the team's own senders, and the careless rule read another's. |
| Fold them, as on a full disk | A fold is for one pair and 100 ms. By arithmetic, 1,225 pairs would still make half as many verdicts. |
| Stop judging a rule that is over the rate | It would lose true violations for good, to keep old ones for longer. |
| Expire each set's verdicts apart | This would do. But a shard has one log of verdicts, which cursors count in, and which is cut with its events. |

**Test.** `TestARateBoundsTheVerdictsOfItsTokensSet` is expected to fail.
