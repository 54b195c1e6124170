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
