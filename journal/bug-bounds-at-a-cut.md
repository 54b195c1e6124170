# Open: a report's least and most can be out at the ends of its range

A range is in corrected time, and a violation is shared out by its corrected times. Its true times may lie earlier or later by its clocks' error, so an end of the range may truly cut it elsewhere.
Of 2,415 lines on real nodes, 22 had a most that was too low, by up to 29 µs. All were of ranges of 200 ms or less, since in a longer one the slack of other violations covers it. Coarser bounds allow more.

A likely fix is to sum the most over the range widened at each end, and the least over it narrowed. Epsilon would do, but makes short ranges useless on good clocks, and verdicts do not keep how far their `from` may be out.
Where only totals of minutes are left, each end can only be given a fixed allowance.
