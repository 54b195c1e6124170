# Open: an upgrade just after a change of a rule's list can end or repeat its violations

**Found by** an independent test of this release's upgrade. On the sixth release, a rule's `processes` are put in another order, or names are added before them. The nodes are upgraded within about 10 s, before that release's next checkpoint.

**How it shows.** A standing violation is ended, so its alert resolves and reports lack its time. Or every violation since the change comes twice, under both orders of the names.

**Cause,** by reading. The sixth release began a new predicate, in the new order. The new judge amends the old one, and keeps its order. The fence goes by the names in their order, so it ends the one and takes the other's verdicts for news.

**No fix was tried.** The fence could go by the set of names, and publish under the saved order. Or a rehearsal that takes up such a change could ask for a later checkpoint.

**For users.** Change no rules in the 30 s before an upgrade.

**Test.** `TestAViolationStandsThroughAReorderingOfItsGroupJustBeforeAnUpgrade`.
