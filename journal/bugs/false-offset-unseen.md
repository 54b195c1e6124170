# A false `offset` that only a third process contradicts still proves

**Found by** an independent test of clocks, with three shards.

**How it shows.** a is 4 ms fast and claims ±0.1 ms. Its message reaches c, whose offset is true, 3 ms early, and all of that is saved. Later a's state closes 2 ms before b's opens, and the two are `proven`, with the basis `reported`.

A message between a and b themselves also goes unseen, if it contradicts the offsets and yet is not early by the readings. That takes an offset which excludes zero.

**Cause.** A clock is made from its own process's events, and neither a's nor b's show anything. [What a receiver can see](../decisions/what-mends-an-offset.md) is used.

**Test.** `TestAFalseOffsetThatOnlyAThirdProcessShowsProvesNothing` is expected to fail.
