# Open: a gap ends a little early if its end crosses a partner's change

This was found by trying [a count's fault](bug-count-edges-misdated.md) on other kinds of rule. `b`'s gap ends with a matching state, on hearing that `a` has moved from one matching state to another. `b`'s clock is behind, so its event has the earlier label.

Between the two labels, a pair or a plain `all` rule is `clear`. Yet at each moment the rule held, or `b`'s state was unknown. The span is no longer than the clocks differ, and the violation after it is reported. The oracle allows these rules epsilon at each end of a gap, and so does not see it.

**Cause.** Package `crossing` takes an unknown state for [a lapse](bug-clear-between-crossed-changes.md).

**Left to try.** Give it a result that is published as a `gap`. That was not tried: a pair's quick test, and the join of a large group, must then agree on it too.

`TestNoTimeIsClearBetweenAGapsEndAndAChangeThatCrossedIt` is expected to fail for all but a count.
