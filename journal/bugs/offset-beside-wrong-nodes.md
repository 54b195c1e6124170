# A true offset and wrong nodes together gave a false `proven`

**Found by** the oracle, on seed 311 of its foul weather.

**How it showed.** One clock was 50 ms slow, and said so in its `offset`. Its partner was right, measured, and gave no offset. Two nodes had been stepped 50 ms ahead, so the partner seemed 50 ms slow too. The pair agreed, and epsilon proved an overlap that never was.

**Cause.** An offset is against true time, and a measurement against the cluster's. Only their agreement connects such a pair, and nothing checks it.

**Fix.** A proof by epsilon must also hold if each clock is where its offset says, and one that gives none is within epsilon of right. Otherwise the violation is `possible`. A first version took it for exactly right, and a test of the fix still got false proofs.
`TestAnOffsetThatOnlyTheNodesTimeReconcilesProvesNothing` shows it.

**Cost.** Two such clocks that are truly 50 ms out together need an overlap of 50 ms for a proof.

**What cannot be caught.** The pair can still miss a violation. With right nodes and a partner that is truly 50 ms slow, the same events and bounds are saved, provided that the first sender's frames take 50 ms longer. That pair agrees, and must be judged.
The oracle still fails that seed, since it wants `uncertain` there.
