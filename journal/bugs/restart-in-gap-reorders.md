# A restart within a gap had that gap published again, as clear

A tester found it, within an hour of [the fix](crashes-in-a-group.md) that made it. No release has it.

One of 300 members was cut off and sealed. It closed and restarted meanwhile, and then sent both runs. All its 299 pairs went back in time, called their gap `clear`, and gave a violation twice.

**Cause.** The first return left one note for all its quiet pairs' gap. The second raised those pairs, but the note was spelt out for each only after a silence, and this return followed a close.

**Fix.** It is spelt out at any return. `TestABacklogOfTwoRunsLeavesItsGapStanding` compares such backlogs with true time: four of its six seeds failed, and 240 now pass.

**Cost.** One look at a process's notes as it returns. Such a member still gets a predicate for each pair.
