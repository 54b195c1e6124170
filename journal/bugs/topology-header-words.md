# A topology's header was taken for an edge, and an edge for a header

An independent test of the clients found both. `source,target,role` was refused if a role was "source", and `node-1 node-2` above `db-1 db-2` was dropped in silence.

A heading that came again was looked for in every column, and now only in the two that it would head. Two numbered headings were doubted only if their numbers were equal.
They are now refused whatever the numbers, unless the rows below settle it or hold no letters.

`TestAHeadingMayComeAgainInAnotherColumn` and `TestAFirstRowThatMayBeAnEdgeIsNotDroppedInSilence` show them.
