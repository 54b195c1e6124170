# Open: an early seal loses its mark across a takeover

**Found by** reading [the takeover](../decisions/taking-over-from-the-old-judge.md), and then shown on the fifth release's own judge.

**How it shows.** A silent process holds back the history of a nearly full shard, so the old judge seals it long before `max_silence`. It returns as a new incarnation before the handover, and no checkpoint has the seal.
The heir then has no lapse for it. Saved verdicts stand, and by reading, a backtest takes that member's state for unknown until its return.

**Cause.** A rehearsal gives up on nobody. `rehearseReturn` marks a lapse only when a return follows `max_silence`, and the log does not say whom the old judge sealed sooner.

**Test.** `TestAnEarlySealFromAfterTheLastOldCheckpointStaysInHistory` compares the heir's lapses with the old judge's. No fix was tried.

**Weighed, by reading.** A rehearsal could doubt itself at every return after a silence, and ask for a newer checkpoint. But if the old node has died, the shard then waits for it.
That trades a backtest's needless `gap` for a stall, so the row stays.
