# A late stretch's verdict left saved, violated time as a `gap`

**Found by** a design review, which took an excuse out of the plays against true time: 44 of 1,000 then failed.

**Cause.** A late verdict lasted only while its witnesses needed the late member, with no break. The predicate's own line had the rest, but that part alone could be too short for `for`.

**Fix.** It lasts to the end of its stretch, and the index counts no time twice. If it was due before that end, an extension gives the rest. After a change of members it reaches back to the change.
The excuse is gone from the plays. [One case is open.](late-stretch-under-other-members.md)

**Test.** `TestVerdictsAgreeWithTrueTime`, whose seeds 32, 391, 661 and 788 are of this.
