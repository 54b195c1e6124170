# After a split, a forgotten `all` rule of two members dropped out of reports

Two testers found it at 70e4bbc4, apart. Once its last version was no longer kept, half of such rules' violations were missing, with no note.

**Cause.** Only the kept rules tell a group of two from a pair. A forgotten one was taken for a pair, and left to the other half, which had never judged it.

**Fix.** Each half reports what it counted itself of a forgotten rule. That is right for pairs too. It costs only this: such a pair's past is not whole if the parent is restored to before the split.

`TestTheHalvesOfASplitReportEachViolationOnce` shows it.
