# Fixed: slightly wider bounds spoiled a narrow proof

This is what [the further proofs](bystanders-spoil-proof.md) left. Under `at_least: 2` and `for: 60ms`, two members with bounds 1.8 ms wide prove 60.2 ms. If a third with bounds 4.8 ms wide counts too, the stretch is only `possible`. Nothing false is published.

A count keeps one proof for each power of four that parts its members' widths, and these share one. It takes a stretch that outlasts its `for` by less than the wider bounds.

**Fix.** One more proof starts from only the members whose weight surely came first. When it is nearly long enough, it takes in the spare members, and looks past heartbeats for their ends. One proof for each distinct width would be quadratic in the members, and measured widths change with each frame.

**Cost.** A count under `for` keeps three proofs where it mostly kept two.

`TestAMemberWithSlightlyWiderBoundsSpoilsNoProof` shows it. `TestANarrowStretchIsProvenJustIfEveryTimingMakesItLongEnough` compares five members of random widths with the exact answer. Without the look past heartbeats, 147 of 20,000 seeds missed a proof. With it, 1 of 80,000 did, and none proved too much.

## Three ends within one blur

In that seed, three members end and a fourth begins within each other's bounds. The proof looked for a successor only when its last spare member went, and by their labels it had already let go of the one end that surely followed that start.

It now looks from when eight such falls would leave too little. All of 160,000 seeds then agree with the exact answer. `TestAProofOutlastsThreeEndsWithinOneBlur` shows it.

**Cost.** Up to eight looks over the members where there was one.

## What is left

To look at every fall would cost as the square of the group, so over eight ends within one blur may still leave a stretch `possible`. `TestAProofOutlastsManyEndsWithinOneBlur` has a proof with eight such ends, and is expected to fail with nine.

[The new judge](../decisions/counts-on-the-new-judge.md) proves it with any number of ends: see `TestAProofOutlastsAnyNumberOfEndsWithinOneBlur`.

It pays for that elsewhere. It follows two chains of witnesses and sweeps no weights, so of 500 stories of five members with random widths, each within 4 ms of its `for`, it leaves 16 `possible` that the exact answer proves. The old judge missed none. It proves none too many.
A sweep of the members' sure times, once a small group's stretch has ended unproven, would be exact. It was not built. [Heirs](narrow-stretch-unproven.md#the-fix) have since made the chains exact for those stories.
