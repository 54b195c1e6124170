# A claimed `offset` gave the basis `measured`

Two senders that only report an `offset` get verdicts with `"basis":"measured"`, though nothing measured them. A reader cannot tell such a proof, which is as good as the claim, from one that the cluster vouches for.

**Cause.** The judge has one flag for all bounds. The contract now says that what rests on an offset is `reported`, as `check` does.

**Test.** `TestAVerdictOnClaimedOffsetsIsNotCalledMeasured`.

## Ended by the new judge

Such verdicts say `reported`, and the test passes.
