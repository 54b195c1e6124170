# A restored parent's verdicts came after its child's later ones

An independent test of the operator's tools restored [archives from either side of a split](restore-across-a-split.md) on slow disks, with senders that resent at once. A predicate's verdicts came out of order, and covered time twice.

The parent recorded its last verdict as the gate for readers of the child, and only then parted from it. In between it went on judging the child's predicates.
It now takes no frames until it has parted, and stops judging first, as for a change of rules. `TestARestoredParentJudgesNothingOfItsChildsPastTheGate` shows it. The cost: after such a restore, the parent's first verdicts wait 3 s.
