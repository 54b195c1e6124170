# The first node of a grown cluster founded a second one

Independent tests of the operator's tools, of shards and of disks each found it. A node that was started without `--peers`, and then grown to three, lost its
disk. Its usual command made it a new cluster of one, which acknowledged events that the real cluster never got. A node whose `--peers` had all been replaced
never found the cluster again.

A node without a roster asked only its `--peers`, and ignored the members that kept dialling it. It now notes every caller that names a cluster, and takes
the roster from one that lists it. Nobody helps to found a cluster until it has listened for as long as a redial can take, and has no such caller.
`TestTheFirstNodeOfAGrownClusterRejoins` and `TestANodeWhosePeersWereReplacedRejoins` show it.

A new cluster now forms 2.5 s later, or 0.5 s on loopback. One case cannot be told from a first start: an empty folder, no `--peers`, and every other member
down or cut off for all that time. The docs say to give that node `--peers` once the cluster has grown.
