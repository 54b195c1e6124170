# Fixed: a sized group that was empty at a change of rules got no gap

The true-time test found it, in 2 of 100,000 seeds. Time in which a group with a `size` has no member should be [a `gap`](sized-group-at-its-ends.md). If its rule changes in that time, it gets no verdict. Nothing is called `clear`.

That gap is published under the name of the next member to come. The old version never gets one, and the new version does not know that the group had members before.

**Fix.** A search that begins looks back through the rule's earlier versions for when the last member left, and dates its gap from then. To hand that time over at the change would not do: the old search may be 5 s behind, and not know it yet. It costs one pass over the kept versions.

Seed 6044156 of `TestAGroupsVerdictsAgreeWithTrueTime` shows it.
