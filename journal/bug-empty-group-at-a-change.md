# Open: a sized group that is empty at a change of rules gets no gap

The true-time test found it, in 2 of 100,000 seeds. Time in which a group with a `size` has no member should be [a `gap`](bug-sized-group-at-its-ends.md). If its rule changes in that time, it gets no verdict. Nothing is called `clear`.

That gap is published under the name of the next member to come. The old version never gets one, and the new version does not know that the group had members before.

**Left to try.** Hand the time at which the group became empty to the next version. No fix was tried.

`TestASizedGroupThatIsEmptyAtAChangeOfRulesHasAGap` shows it.
