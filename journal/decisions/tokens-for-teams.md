# Tokens for teams

## The problem

On a shared cluster, four processes in no rule sent 12 MB/s and were never refused. History fell to 18 s, and 125 of another team's 170
violations expired. A test run under another team's name superseded that team's real process. There was one token for all senders.

## Where they are kept

| Option | Why not, or why |
|---|---|
| In each node's `tokens.json`, like the three roles | Every change means copying a file and restarting each node. Nodes would differ meanwhile, with nothing to show it. |
| Signed tokens that carry their limits | They need no lookup, but removing one needs a list all the same, and the key to sign them is a new secret. |
| **Hashes under one key of shard 0's store** | Chosen. That store exists, is backed up, and earlier releases carry any key. |

A node checks a token against its own copy, so saving does not depend on shard 0. It reads the list once a second, and at once when it meets a
team's token that it lacks, so a new token works everywhere as soon as it is added. Those readings are shared: a stream of wrong tokens causes one at a
time. A node that cannot read the list answers 503, and closes an SDK connection without a reason, since clients give up on a refusal.

The command makes the secret, writes it to disk, and sends only its hash. So the request can be repeated, and no answer holds a secret.

## The rate

- **A bucket that may go into debt.** A plain one never passes a request that is larger than the bucket, and clients resend the same request for ever.
- **One rate for the cluster.** With a bucket on each node, the Go HTTP client, which tries the next node after a 429, would get three times the rate. With a third on each,
  an SDK client, which stays with one node, would get a third. So each node has the whole bucket, and charges it for what the others report every 200 ms.
  In a simulated minute of three flooded nodes, the total is the rate's plus at most a second's worth and one request for each node. Five real nodes, each flooded over HTTP for 10 s under a
  limit of 200 kB/s, took 2.23 MB together, where the rate and the saved second allow 2.2 MB. A lost report lets more through, and never less.
- **A refusal for the rate is not strain.** A node that refuses a frame as overloaded tells all its clients that it is behind, and they look for another.
  One team's flood would have set everyone's senders moving. This was seen in the code, and not measured.

A connection with the plain `send` token pays two comparisons with nil for each batch and frame. One with a rate takes a lock and reads the clock for each frame.

## The SDK's protocol

It has no code for "forbidden". Clients resend after a code that they do not know, so a new one would have old programs try for ever. `Malformed` stops
just that process, with the node's message, in every release. Refusing the connection would stop the processes that share it.

## Not done

A rate bounds a flood only if somebody sets one. Expiring the heaviest sender's history first would need no setting, but history is cut by time for a
whole shard, and a pair needs both its members'.
