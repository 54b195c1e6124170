# A wiped first node still founds a cluster if all the others are away

This is what remains of [the first node that lost its disk](bug-first-node-loses-disk.md), and it is open. The node has no `--peers` and an empty folder, and every other
member is down or cut off while it listens. It founds a cluster of one, and acknowledges events from clients that have not met the real cluster.

Its disk, command line and network are then those of a first start, so only a new flag for founding could tell them apart, and that would break every documented command.
To give up the new cluster when the members return would discard what it has acknowledged. Listing the other members in `--peers` rules it out.
`TestAWipedFirstNodeFoundsNothingWhileAllOthersAreDown` shows it, as an expected failure.

A [backup of its time alone](bug-first-node-old-backup.md) is in the same place, since it looks like a lone node that restarts. That one does give way when the members return,
and what it acknowledged meanwhile is lost: `TestABackupOfALoneNodeServesNothingWhileAllOthersAreDown`. A wiped one could tell too, once members of another cluster dial it, but it only turns them away.
