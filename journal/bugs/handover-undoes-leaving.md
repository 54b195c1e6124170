# A handover left a smaller group's violation standing for good

A tester found it at 29ccf4dc. A member of an `all` rule's pattern was sealed for silence, the rest violated the rule, and it returned just before an upgrade.
The alert still fired 30 s after all was well.

**Cause.** The new judge never sealed that member, so it never had the smaller group's predicate, and nothing ended it.

**Fix.** The fence ends each saved group that the new judge lacks, once that judge has taken the rule past the group's last verdict. To end it at the handover would be too soon,
since a judge that is behind may yet come to that group. A half of a split ends only the groups that it owns. See also [the standing violation](handover-hides-standing.md), which has the same cause.

**Cost.** The end is an empty span where the saved verdicts stop, since nothing saved says how far the old judge had come. The rest of that time is judged under the larger group, as a `gap`.

`TestAGroupThatOnlyTheOldJudgeHadIsEnded` shows it.
