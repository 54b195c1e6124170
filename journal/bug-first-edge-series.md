# More first edges were taken for headers

An independent test of the files found them: `site1-node1 site1-node2` above `site2-node1 site2-node2`, and `hostA peerA` above `hostB peerB`. A series was known only by its
last number, or a last letter after a separator. Names are now compared with all their numbers and lone letters left out, and letters are no series with digits.
`TestASeriesMayBeNumberedAnywhereInItsNames` shows it.

Two cases can be read either way, and follow the rule in the manual. `host-1 peer-1` above `db-1 cache-1` is a header, as `node_1,node_2` above `n1,n2` must be.
`tower_1,neighbour_1` above `tower_7,tower_8` is an edge, whose processes `status` then lists as waited for.
