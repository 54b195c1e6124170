# Fixed: a change of members made a short stretch `possible`

**Found by** [100,000 fresh tight stories](../measurements/fresh-seeds.md), in three: 400051353, 400060815 and 400071504. dd2160c0 fails the first two alike.

**How it shows.** A plain `all` rule over a pattern has `for: 8ms`, and epsilon is 5 ms. As others join or leave, one member that satisfies it may have been alone, for 5 ms at most. That is reported as a `possible` stretch.
No such verdict was `proven`.

**Cause, by reading.** A witness that leaves out joiners or leavers covers only its own label. Its stretch is then measured by labels, plus a whole reach.
But those labels have used up the uncertainty already, and for mixed clocks the reach alone is over 8 ms. So it needs a `for` of no more than a few epsilons.

| Weighed | Why not |
|---|---|
| Add no reach to such a witness | A stretch may have only such witnesses, and would then be too short. That gives a false `clear`, which is worse. |
| Measure it between the joining or leaving and the member's own events | Exact, but the timeline is not told of those events. Not built. |
| Measure it by its member's own events alone, as `mayHaveLasted` does where members are fixed | By reading only. A stretch can begin when a member that fails the rule leaves, and end when one joins, and the witness cites neither event. So those events still need their clocks carried into the timeline, and into its checkpoint. |

**Fix.** Nothing need be carried. The rule fails while any member does, so when such a stretch is about to be called long enough, the court is asked for each member's nearest failing states on both sides of the witness.
If the clocks leave too little time between the end of one and the start of another, it is short. A member that the witness leaves out counts only if it must have been yet to join, or must have left.
The leaving of a last member is such an end too. That mended the first seed alone until the question was also asked where a group ends, before the findings are a reach past the witness.

30,000 fresh stories then showed five more. In three, a group's first member had begun the stretch alone, which now counts as its start. Two were of large groups, which had been left out.
40,000 more showed ten, all with true offsets and an early message well after the violation. A window's reach goes by whole pages, so that message had widened it.
A stretch is now also measured by the clocks of its own time. A witness that rests on a leaver having gone is tested against that leaving, which only the reach had done before.
One of the ten was worse: a member failed for 8 ms and left, and the next to join the empty group carried its stretch on. A witness that ended by a member's failing now adjoins nothing.
A late pass still goes by labels, and so does a witness that leaves out members of a group of over 64, since those stand for others.

**Test.** `TestAChangeOfMembersMakesNoStretchLong`.
