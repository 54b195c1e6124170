# Epsilon proves only histories

**The problem.** A live sender that nothing measures was proven if it outlasted the other's start by epsilon plus its least delay.
That trusts the one thing which nobody checks. Each release found more ways for a clock to break epsilon unseen, and answered with one more heuristic.
An earlier study played 300 seeded stories of two minutes with faulty, unmeasured clocks, and the judge gave 1,117 false proofs in about 71,500 true overlaps.
One needs no search: a clock is 15 ms fast, one message shows it, and a slower one ends the doubt.

| Option | False proofs in those stories | Price |
|---|---|---|
| Allow for the least delay, as [before](slow-clock-proves-nothing.md) | 1,117 | None seen by a user, until the false alarm |
| [Withhold proofs once a message was early](../bugs/slow-answer-restores-proofs.md) | Not counted. It missed `for`, crowds and relays. | 89 of 15,485 proofs, and more state for each pair |
| **Never prove a live sender by epsilon** | 0 | All such proofs: 21% of the overlaps there |

The third is three lines in `Start.Precedes`, which every proof by epsilon goes through, and it is what the clock model does.
A sender gets its proofs back by being measured, by stamps, or by an `offset` of half of epsilon each way. That last one is the old assumption, but now somebody has made it.

**A history is never guessed.** Events that were over an hour late used to pass for one. They must now come from a file or with `history=true`.
The older conditions on a recent file stay, since they can only withhold a proof.

**`/v1/state`** called a live sender's state `proven` by the same assumption, and now calls it `possible`.

## What I had not foreseen

- A violation waits up to 5 s for its proof while its intervals are open. With no proof by epsilon, each lasting violation of plain senders would have waited that long.
  One that has outlasted epsilon, and has neither bounds nor HLCs, is now published at once. Senders that have HLCs still wait, as a message may prove it.
- One measured process and one with only an `offset` share no reference, so they lose their proofs too. So do two that are measured against different nodes only.

## Tests whose answers changed

The contract's sentence is "Epsilon proves only in a history, which is a file given to `check` or `send`, or a post with `?history=true`. That is never guessed."

| Tests | Change |
|---|---|
| Nineteen of `judge/detect`, one of `check`, two of `explain`, one of `e2e` | The same stories. `proven` became `possible` where the senders are live and share no bounds. `TestASlowClockProvesNothing` gained two cases: both give offsets, and both are hours late. |
| `cluster/node`'s rig, and `TestWithoutAQuorum` | They post times that are months old, and passed for histories by the guess. They now say so. |
| `TestAfterAnEarlierReleasesSplitEachNewViolationCountsOnce` | It counts both certainties. Its old events were never marked as a history. |
| The oracle | It forbids a proof by epsilon between live events, and no longer excuses a false one as `misleads`. It demands one only in executions with no live event. |
