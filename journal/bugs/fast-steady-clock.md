# A fast steady clock got narrow, wrong measurements

**Found by** trying a fault that is reported of real machines: `CLOCK_MONOTONIC_RAW` runs 4% fast under a right wall clock. An HTTP sender with a right clock was `uncertain` throughout.
With 12 ms of real skew, the two errors could cancel, and 20 overlaps were `clear`.

**Cause.** The node did distrust that clock, and gave wide bounds. But wide bounds call for a measurement that is carried back, by the same clock. That was microseconds wide, and out by 4% of the event's age.

**Fix.** While a steady clock is distrusted, nothing is carried or estimated by it. A request that by its own count left after it arrived now starts that distrust too, since its first events may have no bounds to contradict.
The code is the node's, so it covers every client. A node on such a machine [remembers how its time ran](../decisions/cluster-time.md#what-the-slew-broke).

Of 40 measurements of a right clock, none now misses by 2 ms, and its pair is `clear`. See `TestAFastSteadyClockIsNotMeasuredWronglyOverHTTP`, and the SDK's case beside it.
If only the node's clock is fast, a carried measurement cannot tell that from a slew, so it covers both.

**Left.** The wide bounds do not show 12 ms of skew either, so that pair is judged on the declared epsilon. A slow steady clock contradicts nothing, and nor does a fast one before its first exchange. Widening a carried range to cover the wall clock's rate too would undo [another fix](slewed-while-cut-off.md).

**An independent test.** The sender with 12 ms of skew now has bounds 0.39 s wide, for 20 µs, and its `clear` says `declared`, as for any coarse bounds. The right clock is `clear` throughout.

**chrony.** A client of a `local` server was given 6 µs of true time. `chronyc tracking` shows only the stratum, which is 11 by default, so over 8 is refused.
`chronyc ntpdata` shows the server's reference, but needs chrony's private socket.

## Skew behind it

A tester showed at 29ccf4dc that 18 of 20 true overlaps were then `clear`, under 12 ms of skew. The events' own readings give the rate at which the wall clock loses on the steady one.
If that repeats to an eighth, the batch's trip is carried back at that rate, widened by an eighth of the correction. That shows skew and proves nothing. See `TestAFastSteadyClockHidesNoSkew`.
Doubting every distrusted sender was not tried, since it would hide a right clock's violations. A steady clock that is unevenly fast still leaves only wide bounds.
