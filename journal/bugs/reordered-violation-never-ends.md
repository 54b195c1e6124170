# An upgrade miscounted a violation that an earlier change of rules had renamed

**Found by** the seeded stories of [a change just before an upgrade](upgrade-ends-reordered-group.md), when their checkpoint came after the change.

**How it showed.** On the sixth release, a rule's names were put in another order while it was violated. After an upgrade, however much later, reports had too little of that violation or far too much. In stories of 35 s it was out by up to 15 s.

**Cause.** That release's index took each order for another predicate, and left the first one's violation open. Today's ignores the order. Of two open violations it dropped the older one's time, and it ended a single one at the next verdict after the upgrade.

**Fix.** When such a checkpoint is opened, each violation that began before a change of rules is ended at its members' next saved verdict, if there is one (`bytime/forsaken.go`).

**A wrong guess.** The first form asked the judge which predicates still ran, and ended the others at the change. 10 of 64 stories stayed wrong: an old version can still run, and a renamed violation can go on with no new verdict.

**Cost.** If a violation stands since before a change, each opening of an earlier release's checkpoint reads the verdicts since then, up to four million.

**What is left.** If the violation's verdict has expired, it counts only up to the first change after it. If no later verdict of its members is found, it is taken to stand, as before. A quiet pair's spans are not searched.

**Test.** Every fourth story of `TestAChangeOfMembersJustBeforeAnUpgradeLosesAndRepeatsNothing`.
