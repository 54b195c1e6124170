# `restore` without `--peers` made three clusters under one identity

**Found by** a tester, at 29ccf4dc. Each node was restored with `--replace` and no `--peers`, and started as usual. Each ran as a cluster of one, took the old clients, and missed a violation between two nodes' senders.

**Cause.** A node goes by its roster, and takes a listed peer of another cluster for an address that has been used again.

**Fix.** A restored roster is marked until the cluster has run. A node refuses to start on it, if its `--peers` name a node that the restore did not. That alone misses an operator who first starts each node alone,
as `restore` prints. So a node that was restored alone also waits, at any start, if a listed peer is of another cluster. `TestNodesThatWereEachRestoredAloneDoNotRunAsOneAnothersPeers` shows both.

`restore` itself cannot refuse, since one node may rightly replace three.

**Cost.** Nodes that are to be added after a restore may be listed only from the second start.
