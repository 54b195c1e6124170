# The first edge of a list of pairs was taken for a header

An independent test of the files gave `check` the lines `host-1 peer-1`, `host-2 peer-2` and so on. The first was dropped in silence, so its violation was missed.
Both words are usual headings, and such a row was known for an edge only if its two names were of one series.

A row of two numbered names is now an edge if either series goes on in another row. `TestAnEdgeWhoseEndsBeginTwoSeriesIsNoHeader` shows it. Stored rules hold their
edges in a form that this does not touch.

That still dropped `host-1 peer-1` above `db-1 cache-1`. Such a file is now refused as ambiguous, which `TestAFirstRowThatMayBeAnEdgeIsNotDroppedInSilence` shows. The cost is that a true header
such as `src1,dst1` must be renamed, and that `tower_1,neighbour_1` above `tower_7,tower_8` is read as an edge, whose processes are then waited for.
