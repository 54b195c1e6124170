# An edge that looked like a header dropped the rows above it

**Found by** an independent test of the offline tools.

**How it showed.** With `node1 node2 1` or `Tower A,Tower B` among its first six rows, a file of four edges gave one, and `check` exited 0 on a clash.

**Cause.** Any row above a header was taken for a title, and only the rows below were asked whether the header's words were processes' names.

**Fix.** All other rows are asked, and a row with a weight is an edge. A row above a header is a title only if it could not be an edge. Otherwise the file is
refused with both line numbers. The header that joined files repeat is no longer read as an edge.

**Test.** `TestNoRowIsDroppedInSilence` and `TestJoinedTablesRepeatTheirHeader` in `internal/model/topology`.

**Cost.** A title that fills two cells, such as `Neighbour list,March 2026`, now needs a `#`.
