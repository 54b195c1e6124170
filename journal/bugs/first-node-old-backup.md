# A backup of a lone node could erase the cluster that it had grown into

An independent test of the storage fixes backed up a lone node, grew the cluster to three, and put that one node back. It elected itself, served old events and acknowledged
new ones that were later lost. After a few restarts its term passed the others', and both sound replicas discarded their copies to follow it.

A replica that starts hears the other voters on its disk, and this disk had none. The node also took its stored roster for current, and asked nobody. Three things changed:

- A node starts no replica until a running member confirms its roster, or it has asked its `--peers` and listened for members that dial it. It waits for silent peers that
  the roster does not name, unless enough members have left to explain them.
- A sole voter hears every replica that the roster names before it takes part.
- One that is already running takes no Raft message from a stranger, and adds none before it has its report. If that shows later voters, it discards its own copy.

`TestABackupOfALoneNodeServesNothingWhileAllOthersAreDown` and `TestABackupOfALoneNodeThatHasRunGivesWay` show it. With no other `--peers` and all other members away, the node
ran alone until they returned, which is [now refused](first-node-starts-alone.md).

At first only a running one gave way. One that had run alone, and learnt of the others at a later start, kept its log and its higher term, and the shard never became ready.
This was found by reading. It now discards its copy then too: `TestABackupOfALoneNodeThatHasRunGivesWayAtItsNextStart`.

A restart of all nodes, or of a lone one, takes 2.5 s longer, or 0.5 s on loopback. It also waits for an address in `--peers` that is down and was never added. A lone node that
restarts while others are being added waits for them.
