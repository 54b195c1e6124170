# What the evidence cannot settle for groups and stretches

The record had these as faults. In each, two executions leave the same evidence.

## A span's end is only as good as the clocks

A member enters the violating state, or joins, at a reading of 100 ms, with bounds of 1 ms either way. The time up to 100 ms is `clear`, and the violation is reported from there.

1. It truly did so at 99 ms. The last millisecond of the span was violated.
2. It truly did so at 101 ms. The span is right.

[Crossed changes](clear-between-crossed-changes.md) whose evidence allows a lapse are alike. To call each such edge `uncertain` would doubt every correct handover of a lock. No violation goes unreported: only its date is out, by at most the bounds.

## A gap of no length parts a stretch

A member reports a `gap` and its old state, at the reading of the event before. Its clock is coarse.

1. The change that it dropped left the state and came back. There are two stretches, and one `proven` verdict for both would be false.
2. That change kept the condition true. There is one stretch.

So each half that is long enough gets a verdict, and short halves are `uncertain`. `TestAGapOfNoLengthClearsNeitherHalfOfAStretch` shows that.

## The witnesses depend on what had arrived

Under `at_least: 2`, a and c hold from 2 s, and b has been silent for 10 s.

1. b has died. The witness of a and c is the only one, and is due.
2. b is cut off, and has held since 1 s. `check` has its events, cites a and b, and needs no other.

The cluster must cite a and c in both. For `check` to agree in every order of arrival, it would have to cite every witness. [Restarts](check-differs.md#a-limit-many-restarts-at-once) are alike, and so is the grouping of their near misses into stretches. Every cited witness passes the four tests.

**Second opinion.** The first two are limits. The third is by design, and no limit: the cluster's witness is right in both runs, and an export has the arrivals by which `check` could agree. A wider rule owes only enough witnesses. No two executions are shown for the regrouping of near misses.
