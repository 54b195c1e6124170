# A short stretch was a `possible` violation of a far longer `for`

Under `math.abs(a.channel - b.channel) < 3`, `a` is on 1 and `b` on 4 for an hour. Within a millisecond they move to 3 and 2, and 20 ms later they part. That was a `possible` violation of `for: 10m`.
`test/blackbox` found it in its first run with such a rule: 82 of that rule's 693 `possible` verdicts were of this kind. No proof was wrong.

## The cause

A stretch's witnesses are squares in the grid of both sides' intervals. Its length was taken between the corners of the box around them: from each side's first interval to each side's last.
Here each old state matches the other's new one, so both old intervals are in the box. But they do not match each other, so that corner is no witness, and its hour is no part of the stretch. The same happened at the end.

The oracle asks for just this, but its pairs' rule is an equality. Under one, if three corners of a box match, so does the fourth.

## Options

| | Result |
|---|---|
| Note whether each corner is a witness, and if not, measure from the sooner of its two ends | Not built. It has a fixed size, but can still add two epsilons at each end. |
| Measure by corrected times, with some slack | Not built. It gives up what the bounds refute. |
| **Keep each square that no other comes before, and measure from those to each row as it ends** (chosen) | There is nearly always one such square. On the run's events it removes those 82 verdicts, and changes no other violation. |

## Counts had it too

A count's stretch ended only at an event where no timing had enough members. If enough may have held at the last event before a break and at the first after it, the break was passed over, however long it was.
Heartbeats hide that, since one of them falls in the break. The same check met it in two runs, and in the one that was traced no member had an event for 18 ms.

The stretch now also ends if too few have held for four epsilons since the last fall, which is as far as the sweep looks for a member that may stand in.
To part at a shorter break, each recent fall would have to be compared with each coming rise, which is quadratic in the members. That was not built, so a break of under four epsilons with no event in it can still be joined, as `possible`.
