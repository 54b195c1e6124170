# A split erased a founding shard's `all` rules and counts from reports

A tester of the operator's tools found it at 70e4bbc4, with default settings and no fault. After `cluster add`, three of six rules had 0 violations where they had had one, with no note.

**Cause.** Totals are labelled with the shard that counted them, and the label was set only at a split. So founding shard 1 wrote 0, and after its split took those totals for an ancestor's.

**Fix.** A shard that has inherited no verdict has inherited no totals, whatever their label. Setting the label at the start would have left the pages that are written already. It costs nothing.

`TestTheHalvesOfASplitReportEachViolationOnce` shows it.
