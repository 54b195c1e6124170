# A read of all verdicts had a hole after a split

An independent test of the operator's tools found it. A predicate's first and third violations were given with status 200, and not its second.

Each shard began at its own oldest verdict. The parent still had the predicate's verdicts from before the split, and the busier child had expired later ones.

Once a child has expired any verdict, a read with no cursor starts its parent at the split. If the child first expires one during the read, the read fails.

`TestASplitLeavesNoHoleInWhatIsKeptAndCountsNothingTwice` shows it. Such a read also leaves out the earlier verdicts of the predicates that stayed. Their cursors still work for `explain`.
