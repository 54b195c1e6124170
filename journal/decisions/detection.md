# How the detector finds violations

## The problem

Three demands pull against each other. Every violating pair must be reported, in order of its corrected start, as soon as it is
settled. A predicate whose process is silent for an hour must hold no events in memory. And because every replica runs its own
detector, the output must be identical whatever is cached and wherever a checkpoint fell.

## Pairs: one sweep in corrected time, looking only backwards

Three designs were weighed on paper before any code. Only the third was built.

| Design | Why not |
|---|---|
| Slide a window of epsilon over both streams, on their own clocks | Own-clock order differs from corrected order by up to epsilon, so output would need a sorting buffer, and so a delay. A clock that is 8 h out cannot be aligned at all. |
| Queue each side's intervals and drop heads, as in Garg and Waldecker | It finds a violation, not every violating pair. |
| Sweep in corrected time, and match each opening against what opened before it | Chosen. The later opening *is* the verdict's `from`, so verdicts come out sorted, and nothing needs to be seen ahead except one event of the other side. |

That one event ahead turned out to carry the clock logic too. The time between two consecutive events of the merged stream (a cell)
is bracketed by two events of each process. Judging all four clocks gives "the stretch back to the last good measurement" with no
retraction.

One case needs more. A machine that froze with both clocks sends a frame whose range is as wide as the freeze, which is just what a
slow network produces. We first thought of releasing such a frame once a later one's lower bound passed its upper bound. In a resent
backlog that happens by extrapolation, with no new evidence. So each frame says which seq had been acknowledged when it began, and a
coarse frame is held until a frame that began after its acknowledgement.

## Wide rules: leap, and sum up the doubts on arrival

An n-way merge costs a heap operation for each of 1.2M events a second, and a 60 s pause leaves 72M to catch up. But one false
member clears all time until it is next true, so the search only needs to read a few members. What cannot be skipped is doubt: a gap
or skew in any member makes the time uncertain. Options for remembering that while one member is away:

- Time buckets of clock extremes. Inexact at the edges, and a trace that spans days with a 5 ms epsilon needs 10⁸ of them.
- A list of each member's clock changes. Measured bounds change with every frame, so it grows at 60,000 entries a second.
- A skyline, the running maximum over all members. Exact, and it grows only as the extreme clock changes. Chosen.

Advancing the earliest interval after each witness, as the textbook does, loses violations that are a single point: an interval that
is dropped may still pair with a later start within epsilon. So the search runs the other way. It fixes the latest start, takes
each member's latest true interval, and steps back where two are ordered.

## What the oracle found

The brute-force oracle was written separately, from the specification. The 15 known cases and our own scenarios passed on the first
run. The oracle then found these, all of which we had either missed or waved away as too rare:

| Fault | Cause | Fix |
|---|---|---|
| A refuted pair was published, in some batchings | An open interval passed on its loose opening bounds, and its closing event then brought tight ones. We had seen this case and guessed it negligible. It failed on seed 9. | Wait while an open interval can still be refuted. |
| Certainty depended on arrival order | A stamp naming an unsaved event of the pair's own process counted as a Yes, and as lost once the process was sealed. | It is pending, like any relay. |
| Clipping depended on batching | Clocks were compared by pointer, and each frame has its own. | Compare by value. |
| Verdicts differed after a restore | A reused buffer left an empty, non-nil interval list on spans. | Spans get none. |
| A violation inside published clear time | A clock without bounds leapt 8 h and came back. | Time that is published stays muted. |
| An `all` rule missed a witness | Stepping back assumes that a process's earlier intervals precede its later ones. Across a restart they do not. | Also try earlier incarnations. |

The fault check and the simulation found four more:

- One tower 8 h fast stalled every predicate. It dragged all HLCs, so walks towards a process that was not dragged had nothing to stop
  them. Long walks now also stop on corrected time.
- A message from that tower, received after its clock was put right, opened a skew window that was to end 8 h later.
- A 12 ms step behind 50 ms of network delay was uncertain for an instant and then clear.
- Retention expired a relay's events that a waiting pair later needed. A waiting predicate now holds back everyone's history.

The closing check found that a process which began unmeasured, on a clock 8 h fast, began its predicates 8 h in the future and so silenced
them. Its first bounds now undo that start as they would a leap.

## Where the specification pulls two ways

- A violation is reported once, yet one that outlasts a skew window is reported at the window's end, and verdicts must cover all time.
  We report it again, with the clipped start.
- Arrival order never changes the violations, yet the forward step of a clock without bounds looks like idleness. If the step back
  is saved before the neighbour's events, the time is uncertain; if after, it is already published. Both cannot hold.
- Coarse bounds "rely on the declaration", yet epsilon proves only "where there are no bounds". We never let epsilon prove over a
  coarse range, since a frozen clock produces exactly such a range.
