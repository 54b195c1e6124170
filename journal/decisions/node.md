# The node: batching, overload and memory

Figures are single short runs on a shared machine.

## Lost proposals

A follower's proposal can be lost while the next arrives, and the shard then refuses that one as a skipped `seq`. Passing the refusal on would tell
an HTTP client that its input was bad. Waiting for each batch before sending the next would add a commit to every frame's delay. So batches overlap, a
refusal counts only once all earlier batches are answered, and otherwise they all go again. A batch from before the last rewind
cannot cause another, or one loss under a backlog would resend the whole queue for each batch behind it.

Batches of 1, 2 and 4 ms were run on `tidewell`, but the detector was then the limit, and the runs told nothing. 2 ms stands unproven.

## Resends over HTTP

A frame that is not a key frame decodes against the one before it. An HTTP resend may be cut at other places than what is saved, so its later frames
could have the right `seq` and decode into wrong events. A request's first frame for each stream therefore goes alone, and anything that overlaps history
is compared event by event and cut afresh. The SDK resends the same bytes, so its frames are only compared as bytes.

## Overload

With only a bound of 8 MiB, twice `tidewell` on one-core nodes had a mean commit stage of 2,447 ms, close to the 3 s at which a replica calls itself not
ready. Bounding the queue to the last second's work cut that to 801 ms, and about twice as many bytes were saved in the run. It did not cure everything: `/readyz`
still answered 503 in 4 of 24 polls, against 1 before, and peak memory rose from 1.0 to 1.5 GB. The node's own queues account for at most 16 MiB a shard of that.

## A fault found by a test: another cluster's messages

An empty node talks to any peer, since it has no cluster yet. Under the race detector, a wiped node that founded a cluster of its own never became
ready. By the code, links that its old peers had made in that moment stayed open, and carried their Raft messages into the new group. A node now closes
every such connection when it takes an identity, so each is checked as it is made again. The test had failed once in 59 runs, and then passed 375.

## The collector

`GOGC=200` suits a small busy heap, but `idle` holds about 1 GB live, which it would let triple. The percentage now falls from 200 to 25 as the heap grows (at first to 50). `idle` peaked at 1,906 MB
in an 8 s run before, and at 1,910 MB in a 30 s run after; its live heap grows through the first half minute.

## Failover: the cost was in the return

`failover` had a worst verdict of 0.6 to 1.9 s, and the loss of the leader was blamed. A trace of each node every 50 ms showed that losing a node cost
almost nothing: 50 ms after a leader was killed, and 150 ms after one froze, the others were applying at full rate. The delay came 2 to 4 s later. Leaders
were blamed only because the script tends to hit the next leader.

| Cause | Change | Worst verdict, kills | Freezes | MB |
|---|---|---|---|---|
| | At first | 201, 1,500, 1,040 ms | 1,312, 1,445, 993 ms | 971 |
| A restarted node was ready while up to 3 s behind, and a thawed one at once. Its clients went home to it, and a frame is answered only when that node has applied it. | A replica says when it lags, and after a pause until shown otherwise | 78, 139, 240 ms | 229, 207, 221 ms | 732 |
| The leader sent the missing 40 MB as fast as it was taken, and committed nothing for 100 ms or more | Refills are paced | 92, 62, 65 ms | 153, 222, 206 ms | 432 |

Each row is one run of 36 or 48 s at 1.2M intervals a second, on 12 cores. What is left of a freeze is the time to notice it: 120 ms for Raft and for subscribers,
and about 80 ms for the SDK. Shorter timeouts were not tried.

## A backlog, admitted level

After 4 s of `overload` at 1.2M a second, a cluster applied fewer and fewer events, down to under 100,000 a second, and had not recovered three minutes later.
Senders had drifted apart. Each has a window of its own, so a lead once gained was never lost, and each refusal added a random pause.

| Option | Why not |
|---|---|
| Stop reading the connections that are ahead | The same goroutine answers pings, and a silent node is left. Frames would also be timed late. |
| Refuse the streams that are ahead | Pauses after refusals were one cause of the drift. |
| Order each node's frames, with no word between nodes | Nodes get equal shares of the log, but after an outage one had 66 clients and another 422. |
| Order the entries at the leader | An entry mixes streams, and one that overtakes another is taken for a loss. |

None of those was built. With the queue in `node/level`, the three nodes' oldest frames stayed within about 100 to 600 ms of each other, and reading history back left the
profile. Four more causes of drift then showed:

- Eight clients stayed on a replica that was 1 s behind. They fell over 5 s behind, and the waits for them as relays kept every replica slow. Such a replica now sends its clients away.
- A follower whose proposals the leader had refused waited up to 2 s to repeat them, while the others went on.
- HTTP senders filled the outbox, so frames that had waited their turn were refused.
- A node that was ahead took every instant in which the log ran dry.

The pacer's budget grew with the cores. With 12 it asked for a flush every 5 ms, and applying those small frames kept the detector busy all the time, with no fault at all. It now heeds that too.
