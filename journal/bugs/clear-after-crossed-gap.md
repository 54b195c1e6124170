# A gap ended a little early if its end crossed a partner's change

This was found by trying [a count's fault](count-edges-misdated.md) on other kinds of rule. `b`'s gap ends with a matching state, on hearing that `a` has moved from one matching state to another. `b`'s clock is behind, so its event has the earlier label.

Between the two labels, a pair or a plain `all` rule is `clear`. Yet at each moment the rule held, or `b`'s state was unknown. The span is no longer than the clocks differ, and the violation after it is reported. The oracle allows these rules epsilon at each end of a gap, and so does not see it.

**Cause.** Package `crossing` takes an unknown state for [a lapse](clear-between-crossed-changes.md).

The same holds at a gap's start, and at a stream's end, if the partner's change follows it but has the earlier label.

## An attempt that failed

`crossing` got a result `Gap`, for a condition that held whenever both states are known. `Run` gave it if the second process's earlier state was unknown, or the first's next event had `Break`. `MayHold` let the former through. A pair asked at the end of each gap, and both searches published the time as a `gap`.

That mended a gap's start and end under all five forms of rule. The judge's tests passed. Of 3,634 fresh stories 97 had other spans, and none had other violations. But it was left out:

- `TestExtremeInputNeitherStopsNorPartsReplicas/7_with_churn`, in `internal/store/shard`, failed with it and passes without. A pair whose events are 1 ns apart published a fold after five spans that cover later time, so its verdicts were out of order. Why was not traced.
- A pair was still `clear` before a partner's stream ended, since it goes on at once, before it knows of a gap.

**Left to try.** Find why the fold comes late. Or change only `all` rules, in `wide.uncross`.

`TestNoTimeIsClearBetweenAGapsEndAndAChangeThatCrossedIt` was expected to fail for all but a count.

## Ended by the new judge

A gap is widened by the uncertainty of its dates. `internal/testbed/scenario/testdata/clocks/known.txt` has both ends of one under all five forms of rule, and no time is `clear`.
