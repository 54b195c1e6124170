# More first edges were taken for headers

An independent test of the files found them: `site1-node1 site1-node2` above `site2-node1 site2-node2`, and `hostA peerA` above `hostB peerB`. A series was known only by its
last number, or a last letter after a separator. Names are now compared with all their numbers and lone letters left out, and letters are no series with digits.
`TestASeriesMayBeNumberedAnywhereInItsNames` shows it.

That made an edge of the header `tower_1,neighbour_1` above `tower_7,tower_8`, as a test of the fix found. It can be read either way, so it is now refused,
as [`host-1 peer-1` above `db-1 cache-1`](topology-first-edge-dropped.md) is. `TestAFirstRowThatMayBeAnEdgeIsNotDroppedInSilence` has both.
