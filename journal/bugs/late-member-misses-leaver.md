# A late member was not judged beside one that had just left

This was found by checking that [a late return's violations](count-late-return.md) are all reported. In seed 6000210 of the oracle's `ends-churn` world, `p1` starts 1.7 ms before `p0` closes, and together they break a sum. By their clocks it starts 0.4 ms after. `p1`'s events are saved late, and the violation is never published.

Saved in time, such a violation is `possible`. It is lost for a new member too, and with a `size`, though the time is then a `gap`.

**Cause.** A count keeps a member for a reach after it leaves, since its last interval may still overlap a later one. A retrial starts at the late member's first event, and `createOpen` enrols only those who had not left by then.

**Fix.** In `createOpen`, a count also enrols each stint that ended within the reach. It also acts at a change of rules, where I feared a repeated witness. The judge's tests, the shard's and all of the oracle's seeds pass with it.

**Test.** `TestALateMemberIsJudgedBesideOneThatHadJustLeft`.
