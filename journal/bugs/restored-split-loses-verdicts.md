# A restore across a split left a time with no verdicts

An independent test of the operator's tools archived three nodes, added three, and archived those. After the restore every event could be read, but 20 of 160 violations were never reported.

The verdicts on the child's predicates, from the parent's archive to the split, were only in the parent's lost tail. The child had the events, so a resend was a duplicate, and it had expired its copy of those verdicts at birth.

- A child now keeps the verdicts that it inherits until they expire with the rest of its history. Their files were kept that long already.
- A restored parent asks the child for its eras, which tell the last verdict that the two share. That is the gate. Readers go on from there in the child.
- Past the gate, the child's log has verdicts on the parent's predicates, which the parent gives again, and the parent's may have some on the child's. `Roster.Shows` hides both.
- Until it has parted again the parent is not read, since a reader could pass the old gate.

`TestAChildGivesTheVerdictsThatItsRestoredParentHasLost` shows it. The cost: after such a restore, the parent takes no events and gives no verdicts until its child runs.

If those verdicts have expired in the child, a cursor from before them gets 410. After [a split that an earlier release made](old-split-loses-verdicts.md), the child judges that time again.

An `uncertain` span from the parent would have hidden violations that are known. Splitting the child off afresh would have dropped the events that only its archives hold.
