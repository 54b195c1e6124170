# Violations after a shared step back lay in clear time

**Found by** a tester, at 29ccf4dc.

**How it showed.** Two unmeasured senders shared a clock that was 0.8 s fast, and was set right. The violations of the next 0.8 s lay in `clear` time, and under 30 ms were `uncertain`.

**Cause.** Their labels had run 0.8 s ahead, so that time was already published. Labels never fall, so its real events shared one, and their window had no length.

**Fix.** Once two clocks of a predicate have gone back so, the time that they pass again is published as `skew` under `RULE/via/NAME`.
Holding verdicts until the cluster's time reaches them was not tried: it would delay every sender that is a little ahead of slow nodes.

**What failed.** Correcting only what a predicate had decided missed large groups, whose pairs had no predicate until then. Correcting after one clock's step failed `TestStallsAcquitNoClock`, and is needless:
a partner whose labels run on puts that time in the step's own window.

**Test.** `TestTimeThatASharedClockPassesAgainIsNotLeftClear`.

**Cost.** As in any skew window, the violations of that time are not reported.
