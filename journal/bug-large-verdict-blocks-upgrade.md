# A verdict of over 15 MiB can hold up an upgrade

It was suspected from reading, and then shown. A lone node of 29ccf4dc saved a witness of 1,100 states of 15 KB, and was stopped at once. On this release it stayed unready: `it cannot read the saved verdicts`.

**Cause.** No entry has room for such a verdict, so its batch holds only a checksum. A new judge takes saved verdicts from the batches after its checkpoint, and a node saves no checkpoint as it stops.
Node by node, an old replica lends a newer one. So it takes all of a shard's nodes stopping before any has a checkpoint with the verdict, which is usually within 10 s.

**The cure** is to run the old release for 15 s more, and upgrade again. That worked in 1 run of 1, and the verdict was kept.
This release asks for a checkpoint at each such batch, which narrows the window for the next upgrade. `TestAJudgeTakesOverPastAVerdictThatNoBatchSpells` checks that, and shows the rest as an expected failure.

| Considered, and not tried | Why not |
|---|---|
| Match the checksum against the new judge's own findings | It works only where two judges give the same bytes in the same order. |
| Put a gap in the verdict's place | A reader may have had the verdict. |
| Spread a batch over several entries | That is the right fix from then on, but does nothing for what 29ccf4dc has written. |
