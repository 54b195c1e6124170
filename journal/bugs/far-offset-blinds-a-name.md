# An `offset` that dated an event over 73 years ahead hid its name's violations

[The refusal of far times](far-future-offset.md) looks only at `time`. An event from 60 years ahead with an `offset` of minus 20 is saved. The name's next run, on a right clock, then gets one `gap` that ends in seven years, and its violations are not reported. A clock that is 37 years fast, and gives its offset with the wrong sign, is as far out.

**Cause, by reading.** The same clamp of 2^61 ns. The judge dates the event by its time less its offset.

**Why the refusal was not widened.** An offset stands from an earlier event, which the node that takes the request may never have seen. And `check` gave the later violation for all eight mixes of time and offset that were tried, up to 120 years, so the bug should go once clusters run its judge.

**Meanwhile,** give that process another name.

**Test.** `TestARunThatItsOffsetDatesFarAheadHidesNoLaterViolation`.

## Ended by the new judge

An offset that its own arrival contradicts is not used, so the event is dated by its arrival. The test passes on real nodes.
