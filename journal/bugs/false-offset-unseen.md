# A false `offset` that only a third process contradicts still proves

**Found by** an independent test of clocks, with three shards.

**How it shows.** a is 4 ms fast and claims ±0.1 ms. Its message reaches c, whose offset is true, 3 ms early, and all of that is saved. Later a's state closes 2 ms before b's opens, and the two are `proven`, with the basis `reported`.

A message between a and b themselves also goes unseen, if it contradicts the offsets and yet is not early by the readings. That takes an offset which excludes zero.

**Cause.** A clock is made from its own process's events, and neither a's nor b's show anything. [What a receiver can see](../decisions/what-mends-an-offset.md) is used.

**Relatives,** from an independent test of the first fix and a second reading of its checks:

- A sender is not remembered once four others have been further ahead. With five partners of one slow hub, a true clash of 1 ms was `clear`, and a miss of 1 ms `proven` (`TestAContradictionIsNotForgottenBehindGreaterOnes`).
  A fix took every partner for early while the list was full. It mended both, and was undone: honest clocks that are ahead fill the list too, so true offsets stopped refuting and proving in five of the oracle's worlds. The list needs room for every sender, which is a new form of memo.
- The third process may be a member of the same group (the world `boasts`, seed 593). Of 1,500 seeds of that world, 3 have a false proof, 8 miss a violation (436), and in 17 a verdict depends on batching (116).
- The first fix has a cost of its own. A true offset of a clock that has wandered since an early message counts as contradicted, so states that it would refute are `possible` (6 of 1,229 tight stories).

**Weighed: a mark on the sender's run.** Any message that contradicts two offsets would end its sender's proofs from then on. It was not built into the judge. It was applied to the verdicts of 200 generated stories with one false offset, as if every mark came at once:

| Proofs | Today | The mark would withhold |
|---|---|---|
| False | 147 | 38 |
| True | 2,617 | 898, of which 277 involve no false offset |

The other 109 false proofs come before any mark. A message does not say which of its two offsets is false, so a slow liar marks all who write to it.
The mark would also have to reach every shard that judges the sender, by a new kind of entry, and certainty would depend on when it did.

**Test.** `TestAFalseOffsetThatOnlyAThirdProcessShowsProvesNothing` is expected to fail.
