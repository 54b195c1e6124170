# One valid rule stalled an unrelated one

Found at bc6d8532, with three nodes on two cores. 506 idle towers got a `pairs` rule that never matches, and that no index serves: `a.channel > b.channel + 100 || !a.up`.
Of an unrelated pair's 80 violations, 27 then came in time, and `/readyz` failed 9 times of 20.

**Cause, as far as it is measured.** Each of the 128,000 pairs is a predicate of its own. Their work is done as entries are applied, and those go in order. For one second of a shard's log, on a busy machine:

| The towers' rule | Frames | Ticks |
|---|---|---|
| An equality | 0.2 to 0.5 s | About 1 ms |
| That one | 0.8 to 1.9 s | 0.1 to 0.7 s |

**A wrong guess.** The first test had 200 towers under the rule from the start, and timed all entries. It showed no difference.

**Test.** `TestARuleThatEvaluatesEveryPairHoldsUpNoEntry` compares the ticks, since they differ by far more than a busy machine's noise. Run the real load again before closing this.

## Ended by the new judge

A quiet pair has no predicate, and a rule that spends much in a step [gets shorter windows](../decisions/new-judge.md#budgets).

The timed test passed on that alone, but only because the work had moved from ticks to frames. A profile showed every two idle members being searched in each window, since with no index all states have one key. A pair is now skipped unless one of its members has changed, or a timeline follows it.
Two changes among 200 members took 79,998 searches and hits, and now under 4,000 (`TestIdlePairsAreNotSearchedAgain`, which replaces the timed test). The index is still walked once for each pair and window, at about a tenth of the cost.

The real load was run again, once, with three nodes on two cores. All 80 violations came in time, and `/readyz` never failed.
