# Under `for`, a true violation behind a late relay was never reported

**Found by** an independent test of clocks and causality, in the sixth release.

**How it showed.** A stretch had two witnesses, which both needed a relay that was cut off for 8 s. Its events refuted the first. The second had truly held for long enough, and had no verdict.

**Cause.** A stretch kept only its first witness for the relay. If that passed it was also reported whatever was left of the stretch's length.

**Fix.** It keeps all of them. Once the relay is back they go through a timeline of their own, which joins and measures those that pass. Such a stretch is never proven, since the doubts between its witnesses are not kept.
Where some of a stretch's witnesses are not among them, as across a change of members, any that passes counts as long enough.

**Left as it is.** A stretch that has one witness which lacks nothing is reported at once, and the others count towards its length. The relay may later refute those. That is a break which the evidence allowed but did not show, and the verdict is only `possible`.
To wait would need every witness of every short stretch, on the common path.

**Test.** `TestAStretchKeepsEveryWitnessForItsRelay`, and the rules with `for` in `TestRelaysAndShardsChangeNoAnswer`.
