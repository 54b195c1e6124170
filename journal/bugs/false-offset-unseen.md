# A false `offset` that only a third process contradicts still proves

**Found by** an independent test of clocks, with three shards. It is **open** for a process outside the predicate. [Its relatives within one](forgotten-contradiction.md) are fixed.

**How it shows.** a is 4 ms fast and claims ±0.1 ms. Its message reaches c, whose offset is true, 3 ms early, and all of that is saved. Later a's state closes 2 ms before b's opens, and the two are `proven`, with the basis `reported`.

**Cause.** A clock is made from its own process's events, and neither a's nor b's show anything. [What a receiver can see](../decisions/what-mends-an-offset.md) is used.

A message between members also goes unseen in these cases. The first three each showed in 1 of 1,500 seeds of the oracle's world `boasts`, or in none.

- It contradicts the offsets, and yet is not early by the readings. That takes an offset which excludes zero.
- Its stamp has no time (seed 467). The offsets then prove only what epsilon would, but still refute.
- Its sender later gives a wider offset, which allows it (seed 1376).
- In a group, its sender had allowed such a lead before, or had once given no offset. The two members still lose their offsets against each other.

**Weighed: a mark on the sender's run.** Any message that contradicts two offsets would end its sender's proofs from then on. It was not built into the judge. It was applied to the verdicts of 200 generated stories with one false offset, as if every mark came at once:

| Proofs | Today | The mark would withhold |
|---|---|---|
| False | 147 | 38 |
| True | 2,617 | 898, of which 277 involve no false offset |

The other 109 false proofs come before any mark. A message does not say which of its two offsets is false, so a slow liar marks all who write to it.
The mark would also have to reach every shard that judges the sender, by a new kind of entry, and certainty would depend on when it did.

**Test.** `TestAFalseOffsetThatOnlyAThirdProcessShowsProvesNothing` is expected to fail.
