# An event from over 73 years ahead, with an `offset`, hides its name's violations

A tester found it beside [the fix for posted bounds](bug-future-bounds-blind-a-name.md). One event had a `time` in 2115, and an `offset` that called it right. Later runs of that name had a `gap` until 2043, even after `retire`. An event from 22 years ahead does no harm, and neither does one with no `offset`. 29ccf4dc has it too. It is open.

**Cause, by reading.** A correction of a clock is clamped at 2^61 ns, which is 73 years, so that sums of two cannot overflow. The event's label thus stays ahead by the rest. Why the next run takes that label back only if there was no `offset` was not traced.

**Test.** `TestARunFromTheFarFutureHidesNoLaterViolation`, an expected failure.

**Weighed, and not built.** A node could drop such an `offset`, as it drops such bounds. That misses an `offset` that stands from an earlier event. A wider clamp changes the arithmetic of every clock. Until it is fixed, give the process another name.
