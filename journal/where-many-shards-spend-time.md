# Where a cluster of many shards spends its time

## The question

What limits nine nodes of eight cores on the new judge: computing, packets, the disk, or waiting for one another? Nine such nodes and their load need
over 130 cores, and one machine has neither the cost of a packet nor unequal hosts. Three nodes run beside them, to show what one shard bears.

Does [asking about relays](asking-about-relays.md) beat copying them there, also with dense messages and hubs? It once failed only between machines.

After those changes: what do 3, 9 and 18 nodes hold, what does the loss of a machine cost, and how late are verdicts while three nodes grow to nine? The last needs nodes that share no cores with the newcomers.
