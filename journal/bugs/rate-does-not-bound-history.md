# A token's rate did not bound its history

**Found by** an independent test of clients and teams. Fixed for events, and for the verdicts about a team's own processes. **Open** for a rule that reads what other tokens send.

**How it showed.** 50 quiet towers under rates of 31 kB a second stored 173 kB a second. With `--disk` sized by the rates, another team's violation expired after 54 s of its 150. One careless rule's verdicts do the same in 10 s.

## Events

**Cause.** A frame was charged for its body. A heartbeat's has about 5 bytes, and is stored with a header, a measurement and a place in the index.

**Fix.** Frames, key frames, new incarnations and batches are charged about what they store (`model/grant/cost.go`). An HTTP request pays that or its length, whichever is more. The same towers now store 24 kB a second, and the violation is kept.

**Cost.** A rate carries fewer small frames, and an HTTP request of one event costs about 420 bytes. By itself the charge would have had most heartbeats refused, so [clients are slowed](rate-harms-its-team.md) instead.

**Test.** `TestARateBoundsTheHistoryOfItsToken`.

## Verdicts about a team's own processes

**Cause.** They were charged to nobody.

**Fix.** The log of verdicts adds up each rule's bytes, outside its saved state. Five times a second, a shard's leader charges them to the tokens of the rule's set, and tells the other nodes as it does for events (`cluster/node/verdict_rates.go`, `model/grant/verdicts.go`). The team's senders are then refused, with the rule's name. No verdict is dropped, and no format changes.

50 towers that all match each other, under a rate of 30 kB a second, with `--retain 150s --disk 12MiB`, in one run each:

| Verdicts are charged | History | The other team's violation |
|---|---|---|
| Not at all | Grows by about 1 MB a second | Expires after 9 s |
| Once | 9.1 MB after 110 s | Kept, narrowly |
| Twice | 5.7 MB after 124 s | Kept |

**A wrong guess.** At first a verdict was charged for its record. It is also kept in the entry that saves its batch.

**Costs and limits.**

- Storing a verdict takes one more addition. Without a token that has both a rate and a set, nobody reads the sums.
- The charge follows the verdicts, so the bound holds only over minutes. One turn of those towers stored 3.5 MB, which is two minutes of the rate.
- Senders that wait longer than their buffers last get an error, and leave a gap, as under any refusal.
- A leader misses what it judges in its first 0.2 s, or before it has heard of any token. A leader of the sixth release charges nothing.

**Tests.** `TestATeamsSendersWaitUntilItsVerdictsArePaidFor`, and `TestEventsAndTheirVerdictsTogetherKeepToTheRate` on a simulated clock.

## Verdicts about what other tokens send

They are charged too, which tells the team of its rule if it sends anything, but does not slow them. That is why a debt for verdicts stops at an hour. The other team's violation still expires after 8 s. None of these was built:

| Option | Why not |
|---|---|
| Slow the senders that the rule reads | One team's rule would stop another team, whose buffers would overflow. |
| Refuse a rule that reads beyond its token's names | The sixth release allows it. And the careless rule kept to its token's names, under which the `send` token sent. |
| Fold them, as on a full disk | A fold is for one pair and 100 ms. By arithmetic, 1,225 pairs would still make half as many verdicts. |
| Stop judging a rule that is over the rate | It would lose true violations for good, to keep old ones for longer. |
| Expire each set's verdicts apart | This would do. But a shard has one log of verdicts, which cursors count in, and which is cut with its events. It needs a new format. |

**Test.** `TestARateBoundsTheVerdictsOfItsTokensSet` is expected to fail.
