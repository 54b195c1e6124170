# Open: an early seal loses its mark across a takeover

**Found by** reading [the takeover](../decisions/taking-over-from-the-old-judge.md), and then shown on the fifth release's own judge.

**How it shows.** A silent process holds back the history of a nearly full shard, so the old judge seals it long before `max_silence`. It returns as a new incarnation before the handover, and no checkpoint has the seal.
The heir then has no lapse for it. Saved verdicts stand, and by reading, a backtest takes that member's state for unknown until its return.

By reading, a pattern's group then has other members in the rehearsal, so that [its violations can come twice](rehearsal-gives-up-on-nobody.md), or stay in a `gap`.

**Cause.** A rehearsal gives up only after `max_silence`, and the logs up to the sixth release do not say whom the old judge sealed sooner. Later ones do.

**Test.** `TestAnEarlySealFromAfterTheLastOldCheckpointStaysInHistory` compares the heir's lapses with the old judge's. No fix was tried.

**Weighed, by reading.** A rehearsal could doubt itself at every return after a silence, and ask for a newer checkpoint. But if the old node has died, the shard then waits for it.
That trades a backtest's needless `gap` for a stall, so the row stays.
