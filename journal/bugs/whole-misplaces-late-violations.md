# Fixed: `report --whole` misplaced a group's late violations

**Found by** a tester's record, in which five late violations of no length lay in no spell.

**Cause.** For the totals, a group's late violation is cut into the parts that no other verdict has covered, and spells were made of those parts.
A part with no length only adds to the most, and is dated at the end of what is possible. So its spell lay an epsilon or more after the violation.
Parts carry no certainty either, so a spell that only a late proof made was `possible`. The test showed that, and nobody had seen it.

**Fix.** Such a spell comes from the verdict itself, and the empty parts make none.

**Test.** `TestAGroupsLateViolationIsASpellWithItsOwnDateAndCertainty`.
