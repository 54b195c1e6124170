# A client stays with its cluster

## The problem

A lone node was started on an empty folder at a dead node's address, for 10 s. It founded a cluster of its own, said that it was ready, and acknowledged the
SDK's frames. The SDK dropped them, and the real cluster never saw them. Peers had always checked each other's identity. Clients checked only the address.

## Options

| Option | Verdict |
|---|---|
| Give clients the identity as an option | Safe even at the first meeting, but every deployment must then distribute one more value. |
| Put the identity in the SDK's hello, and let the node refuse | Needs the reply to carry it anyway. A refusal also ends `Dial`, while this one must only be passed over. |
| Put it in the reply, and let the client compare | Chosen. No frame is sent before a reply says "ready", and a running node never changes clusters, so the greeting is enough. It costs 8 bytes a reply. |
| Compare only the answer's header over HTTP | Too late: the other cluster has saved the events. So the request names its cluster too, and the node refuses with 421. |

## Details that were not obvious

- **A node that is starting has no cluster yet,** and a request may wait 2 s inside it while it founds one. So a write, or a request that names a cluster, waits first and is checked after.
- **A new reader knows its cluster only by its cursor.** A foreign cursor used to get 400, which is final, so one stranger in the list ended `watch`. It now gets 421, and no identity is learnt from a 421.
- **When to give up.** A command fails once all its addresses in a row are strangers, which is what a cluster that was replaced on purpose looks like. The message says to restart.
  The SDK never gives up, since its own cluster may be back in seconds and its buffer is the only copy. Adopting the new cluster after some wait would be the same fault, only slower.

A client whose very first answer comes from the stranger stays with the stranger. Nothing that it knows could tell it otherwise. The first version of the test fell into this: `Connect`
returns once every node has been tried, and a node that had just started had answered with no identity.

# Waiting at a node that only redirects

On six nodes with four shards, one node was wiped while another was frozen, and verdicts came 12 to 18 s late although leaders had been elected.

Our first guess was the leader's allowance for old entries, which the thawed replica shares with the one being refilled. Three wipes of 110 to 190 MB with a 3 s freeze, at 80,000 changes a
second, showed nothing: the slowest verdict took 4.2 s. The cause was in the SDK, and was found by reading.

After 2 s with none of its shard's nodes ready, a link asks the client's first addresses, in case the shard has moved. A node of another shard is ready, so the link settles there. It is told
"moved" to the addresses that it already has, which counts neither as a move nor as ill health. From there it left only for its *home* node. For a third of the links that was the wiped one.

A link now leaves such a node for whichever of its own is ready first. With the wiped node kept away for 14 s in place of a long refill, and 24 towers on a busy machine:

| | Slowest verdict in the two worst of four episodes, each with another node frozen |
|---|---|
| Before | 15.6 and 21.0 s |
| After | 3.7 and 3.7 s, of which 3 s are the freeze |

`TestShardsMoveWhileNodesFail` can meet the same trap whenever a busy host leaves a shard unready for 2 s. We could not show that this was its one recorded failure. With three such clusters on two
cores that other work also used, it fails whatever we change: 9 runs of 10 as it is, 9 with an election timeout of 800 ms, and 9 with leaders handed back only every 10 s. The longer timeout cut the logged
elections from 47–235 to 13–40 and helped nothing, so it was not kept. In some of those runs the checker could not even make its load. With two clusters on two cores, P3 held in 10 runs of 10, before the fix and after. One of the later ten ended early, because a healthy clock was called skewed at the start.
