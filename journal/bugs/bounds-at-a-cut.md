# A report's least and most could be out at the ends of its range

A range is in corrected time, and a violation is shared out by its corrected times. Its true times may lie earlier or later by its clocks' error, so an end of the range may truly cut it elsewhere.
Of 2,415 lines on real nodes, 22 had a most that was too low, by up to 29 µs. All were of ranges of 200 ms or less, since in a longer one the slack of other violations covers it. Coarser bounds allow more.

## The cause

A verdict kept how much shorter and longer its overlap could be, but not where. So the least was put in the middle of the violation, and the most's excess at its `from`.

## Options

| | Result |
|---|---|
| Widen the range by epsilon for the most, and narrow it for the least | Not built. It makes short ranges useless on good clocks, and totals of minutes cannot be widened. |
| Put the whole margin at both ends | Not built. It doubles the slack of every range, to mend only its two ends. |
| **Keep when the overlap can have begun and ended** (chosen) | The least is then the time that was certainly violated, and the most the time that may have been. Both are periods, so any cut and any slot of the totals is right by itself. |

The times come from `At.Happened`, which `state --at` already used, so the two commands now agree. A verdict stores four margins in place of two, each about half as large.
Clocks that share no reference now get margins too. Without any bounds each end is out by epsilon, where the length was before, so those figures are looser by one epsilon a violation.

The marked test was itself a little wrong. It assumed bounds of 60 µs either way, and its rig drew them at random up to that. It now fixes them, and cuts at both ends of a violation, with the clocks out both ways.
