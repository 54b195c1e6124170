# A wiped first node still founds a cluster if all the others are away

This is what remains of [the first node that lost its disk](bug-first-node-loses-disk.md), and it is open. The node has no `--peers` and an empty folder, and every other
member is down or cut off while it listens. It founds a cluster of one, and acknowledges events from clients that have not met the real cluster.

Its disk, command line and network are then those of a first start, so only a new flag for founding could tell them apart, and that would break every documented command.
To give up the new cluster when the members return would discard what it has acknowledged. Listing the other members in `--peers` rules it out.
`TestAWipedFirstNodeFoundsNothingWhileAllOthersAreDown` shows it, as an expected failure.
