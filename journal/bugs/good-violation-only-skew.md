# Fixed: a violation of good clocks is shown only as `skew`

**Found by** 5 of [40,000 plays of bad clocks](../decisions/counts-on-the-new-judge.md#fresh-seeds). They demand that a count reports what its right clocks violate, [whatever the others do](good-clock-blamed.md).

**How it shows.** Members whose clocks were always right violate a count for 50 to 400 ms, beside one whose clock is bad. That time is `uncertain`, and no violation stands in it.

**Traced.** All five had one cause. Before a search, each interval is clipped to the events whose clocks agree with the steadiest other member's.
An unmeasured clock that has dragged all the others looks the steadiest, since it alone has no drag. So the good members' intervals were clipped against the bad clock, and no longer met.

**Fix.** A disputed clock is no yardstick. The five seeds are now pinned in `TestVerdictsOnBadClocksAgreeWithTrueTime`.
