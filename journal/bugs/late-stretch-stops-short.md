# A late stretch's verdict left saved, violated time as a `gap`

**Found by** a design review, which took an excuse out of the plays against true time: 44 of 1,000 then failed.

**Cause.** A late verdict lasted only while its witnesses needed the late member, with no break. The predicate's own line had the rest, but that part alone could be too short for `for`.

**Fix.** It goes on through each witness that needs a late member, and each other one that follows with no break. The index counts no time twice. If it was due before their end, an extension gives the rest. After a change of members it reaches back to the change.
The excuse is gone from the plays. [One case was mended later.](late-stretch-under-other-members.md)

**A wrong guess.** The first fix took it to the very end of the stretch. That may include an instant after a break, which the predicate's own line has called `clear`: 1 of 400 fresh seeds of `TestEachNameHasAnOrderAndNothingContradictsClear` showed it (1139).

**Test.** `TestVerdictsAgreeWithTrueTime`, whose seeds 32, 391, 661 and 788 are of this.
