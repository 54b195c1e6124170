# A shard that is held for a change of rules judges nothing while shard 0 is away

A [hold](bug-cut-off-shard-changes-late.md) ends only on shard 0's outcome. If shard 0 is lost in between, a rule that the change touches must wait, since nobody knows which version applies.
The others need not, and yet they do, which breaks P3 for them. `TestAHeldShardJudgesTheRulesThatDoNotChange` shows it.

An independent test ran six real nodes with two shards, and froze shard 0's three for 5 s, from 2 to 12 ms after a change was sent. Shard 1 was left held in 4 rounds of 6, and logged that. Nothing was missed or wrong afterwards.
Freezing one of the three never did that, in 6 rounds. On three nodes, every shard has lost its quorum by then anyway.

| Option | Why not |
|---|---|
| Let the hold lapse | That is the wrong verdict that the hold prevents. |
| Let the held shards ask each other | It helps only if one has heard the outcome, and two shards have nobody to ask. |
| Name the changed rules in the hold, and skip only their queues | The right fix, but the skipping is its smaller part. |

A version has one date, and `SetRules` moves that past all that *any* predicate has decided. It then withdraws each predicate that starts later, and ends there each that has an end, so a pattern's member that came or went under a rule that ran on would be undone.
Each rule needs a floor of its own, in the detector, its joins and the dates that shard 0 gives out. A change of epsilon or `max_silence` touches every rule, and would still stop all. A mistake there gives wrong verdicts, where this only delays them.
