# A new rule trusts skewed clocks that a running rule doubts (fixed)

**Found** while [skew was moved to the predicate](../decisions/skew-kept-with-the-predicate.md). A rule that was running keeps the doubt, and so do its later versions. One that began after a path had slowed could call the time `clear`.

| Case | Why the new rule missed it | Good clocks that leave the same events |
|---|---|---|
| a is 5.8 ms fast. b's replies slow by 1 ms a second. | b's last fine range has its middle at 1.15 ms, which is within epsilon of a. Only that one was remembered. | b drifts towards a at 500 ppm, while both directions slow alike. |
| b is 8 ms slow, and the nodes drift towards it. a's path has slowed. | a is near the cluster's time, so its last fine measurement is not looked up. A move towards that time is taken for a correction. | b is slewed right at 500 ppm, and a's directions trade delay. |

So no monitor can tell that the clocks are still skewed. But the skew was measured, nothing as strong has ended it, and `uncertain` is the safe answer.

**On real nodes,** with the first case in 12 pairs, the running rule had 192 s of `uncertain` and no `clear`. A new `pairs` rule and a new `all` rule over the same clocks were `clear` throughout.
`TestARuleThatBeginsLaterFindsSkewThatWasShownBefore` has both cases, for three kinds of predicate.

## The first case

Each clock now also keeps where its narrowest fine measurements put it. A wider one moves that no further than it demands. Once the clock has blurred, either place may show skew.
That reads no history, so it holds on any shard and after expiry. The first try replaced the last fine middle with that place. It passed, but would have ended doubt that the middle gives, so both count.

## The second case

Of two skewed clocks, one is over half of epsilon from the cluster's time. If that is the blurred one, it already said so. Otherwise it is the finely measured one, which can remember that it was there.
From its first such measurement, a clock sums its slow moves just as a running pair does (`track/excursion.go`). It says when it was last that far out, if slow moves have since brought it nearer.
A pair looks up its old events if one clock blurred no later than that. The sums then say how much of the partner's move was slow, and only the rest counts as setting it right.
If the events are gone, the partner is taken to have been at its furthest. A clock that has never been far out pays two comparisons for each measurement.

| Option | Result |
|---|---|
| Look up the last fine measurement of every blurred clock | Not built. A large group must then raise all pairs of each such member. On a jittery network that is most of them, at every change of rules. |
| Take any move of under 1,000 ppm on average for drift | Not built. A step of 8 ms is that slow after 8 s, so a clock that was put right would be doubted until its partner's path recovered. |
| Only the pair and the `all` rule look up | 7 of 8 new cases were still `clear` in a large group, which had raised no pair. |
| A large group raises the pairs of each clock that has come back | Not built. Once the nodes' time has wandered off and back, that is every member, for good. |
| It keeps the earliest blurring and the latest time far out, and raises a beginning member's pairs only if those overlap | Chosen. |
| An `all` rule compares each member with the two furthest | `clear`, once two other clocks lay to either side of the one that had come back. It now also takes the two that were furthest. |

**Left.** Slow moves of under a tenth of epsilon in all pass for jitter.
Where the events are gone, a partner counts from its furthest place even if it had left that before the other blurred, so long as it was still far out then. That errs towards `uncertain`.

## Four clocks were too few

Two clocks lay 8 ms apart, and the nodes drifted while one's path hid that. Late members then lay to either side of the other. A new `all` rule was `clear` in 9 of 24 such stories.

**Fix.** Each blurred clock is also compared with all that have ever been over epsilon from it, furthest first, until one shows skew (`wide_hidden.go`). Past 16 look-ups the events count as expired, which errs towards `uncertain`.
Two more extremes would have passed this test and left the fault. All pairs would be 10⁸ look-ups in the largest group.

**Test.** `TestAGroupThatBeginsLaterFindsSkewBetweenItsInnerClocks`. Its first form passed without the fix, since members that joined early had drifted enough to be doubted themselves.
