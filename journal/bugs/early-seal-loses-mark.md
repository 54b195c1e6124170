# Open in part: an early seal was lost across a takeover

**Found by** reading [the takeover](../decisions/taking-over-from-the-old-judge.md), and then shown on the fifth and sixth releases' own judges.

**How it showed.** A silent process holds back the history of a nearly full shard, so the old judge seals it long before `max_silence`. No checkpoint has that seal when the shard is handed over.
The heir had no lapse for it, so a backtest took that member's state for unknown until its return. A count's group had other members in the rehearsal, and 25 violations came twice in the test.

**Cause.** A rehearsal gave up only after `max_silence`, and the logs up to the sixth release do not say whom the old judge sealed sooner. Later ones do.

**Fix.** The saved verdicts say it, since a pattern's predicates end where the member left. That date is its newest event, plus 1 ns, plus its silence at some tick. Ticks are timed in nanoseconds, so no other end falls on such a date.
The rehearsal then goes back to its checkpoint, and seals the process at that tick (`shard/rehearsal_seals.go`). If a frame shows that it was wrong, it goes back again and seals nobody.

| Tried or weighed | Outcome |
|---|---|
| Doubt the rehearsal at every return after a silence, and ask for a newer checkpoint | Not built. If the old node has died, the shard then waits for it. |
| Take any end past a member's newest event for its seal | Not built. A count also ends when another member leaves, or at a change of rules. |
| Match the date with the rehearsal's own count of the silence | No date matched. A rehearsal lets nothing expire, so it is fuller, and had excused 4.4 of 7.1 s. |
| Seal the process when the verdict is seen | A count had gone three ticks past that date, and published its old group again after the end. |

**Cost.** Such a rehearsal replays its entries once more for each batch of verdicts that shows a seal.

**What is left.** The fifth release ended a count's group a little after the member had left, by an amount that turns on the clocks. If only counts and sums name that member by a pattern, the date matches no tick, and a backtest has the needless `gap`. That group's violations can also come twice: a second reader found 14 repeats in each of two cases, which the test's mark had skipped.

**Test.** `TestAnEarlySealFromAfterTheLastOldCheckpointStaysInHistory`. Its counts on the fifth release are expected to fail.
