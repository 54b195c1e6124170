# A pair's short stretch was a `possible` violation of a far longer `for`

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
