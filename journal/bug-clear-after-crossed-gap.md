# Partly fixed: time was clear between a gap's edge and a change that crossed it

This was found by trying [a count's fault](bug-count-edges-misdated.md) on other kinds of rule. `b`'s gap ends with a matching state, on hearing that `a` has moved from one matching state to another. `b`'s clock is behind, so its event has the earlier label.

Between the two labels, a pair or a plain `all` rule was `clear`. Yet at each moment the rule held, or `b`'s state was unknown. So it was at a gap's start. The oracle allows these rules epsilon at each end of a gap, and so does not see it.

**Cause.** Package `crossing` took an unknown state for [a lapse](bug-clear-between-crossed-changes.md).

**Fix.** It has a new result, `Gap`, for when the condition held whenever both states are known. A pair now also asks at the end of each gap. `TestNoTimeIsClearBetweenAGapsEndAndAChangeThatCrossedIt` and its twin for a gap's start show it.

**Cost.** A gap can be longer by as much as the clocks differ. Of 3,634 fresh stories, 97 had other spans, all in worlds with restarts, and none had other violations.

## Still open

A process closes its stream, and its partner changes on hearing of that, with the earlier label. A pair then goes on at once, before it knows of a gap, and the time between the two labels is `clear`.

**Left to try.** Take a closed stream for a gap too. That needs care where none follows, as at the end of a file, or when a pattern's member leaves. It was not built.

`TestNoTimeIsClearBetweenAStreamsEndAndAChangeThatCrossedIt` is expected to fail.
