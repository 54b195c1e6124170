# Open in part: a verdict of over 15 MiB can hold up an upgrade

It was suspected from reading, and then shown. A lone node of 29ccf4dc saved a witness of 1,100 states of 15 KB, and was stopped at once. On this release it stayed unready: `it cannot read the saved verdicts`.

**Cause.** No entry has room for such a verdict, so its batch holds only a checksum. A new judge takes saved verdicts from the batches after its checkpoint, and a node saves no checkpoint as it stops.
Node by node, an old replica lends a newer one. So it takes all of a shard's nodes stopping before any has a checkpoint with the verdict, which is usually within 10 s.

**Fix.** The rehearsal writes its own findings in that place, and keeps them if the checksum agrees. That node now starts, with its verdict.
This release also asks for a checkpoint at each such batch. `TestAJudgeTakesOverPastAVerdictThatNoBatchSpells` checks both.

A slower judge still failed. It now works off its backlog before such a batch, and passes over small findings in the large one's place (`shard/respell.go`). That costs only a rehearsal, at that batch.
The same test shows both, on the state machine alone.

**What is left.** The two judges must give the same bytes for the batch's verdicts. The old judge may have cited one witness or another, and the log has 32 bits of it.
That is no limit, since a copy of that judge could replay the log, but the handover keeps none. If they differ, run the old release for 15 s more, and upgrade again. That test's last part is expected to fail.

| Not built | Why |
|---|---|
| Put a gap in the verdict's place | A reader may have had the verdict. |
| Read it from the old file, past the checkpoint's end | That part was never synced, and the first start cuts it off. |
| Spread a batch over several entries | That is the right fix from then on, but does nothing for what 29ccf4dc has written. |

The old file was weighed again, by reading only. To keep its tail would not be enough: a verdict's record names its predicate by a number, and the spool that spells those is written only at 64 KiB or at a checkpoint.

**Second opinion.** The test's changed last part is agreed. The slower judge, which was its expected failure, must now give the same verdicts. A flipped checksum stands for what is left.

**With [the new judge](../decisions/taking-over-from-the-old-judge.md).** From the fifth release, the node runs the bridge, whose judge gives the same bytes. From the fourth, the failing rehearsal is the bridge's own, and cannot be changed.
With no bridge installed, the new judge's bytes always differ, but the fifth release saves a checkpoint straight after such a batch.
