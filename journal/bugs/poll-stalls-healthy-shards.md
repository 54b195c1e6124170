# One shard's outage stopped all of `poll`'s targets

A tester found it at 29ccf4dc. After a 503 nothing was released, so requests filled with events that the healthy shards had saved already.

**Fix.** The poller releases what the refusal's positions show to be saved, and streams take turns within a request. That passed my test and not the real cluster, for two more reasons.
The poller gave up on a request after 5 s, just as the node was about to answer it. And each request still waited those 5 s, which was too slow for large states.
It now waits for that answer, which takes 6 s, and leaves the streams that held it up out of its requests for 2 s. With a timer for each stream, two stuck ones took turns and every request still waited, so they share one.
A second request beside the first is not possible, since the clock's ticket goes from one to the next.

**Cost.** In such an outage the healthy targets are up to 7 s late, and the others resume up to 2 s after it ends.

`TestOneShardsOutageHoldsUpNoOtherTargetAndIsNotCalledOver` shows it.

**It came back once,** as a rerun of the tester's script showed. Since [senders try all members](one-address.md), each refusal led on to the frozen nodes, for 7 s each.
I first blamed the shrinking of requests on a slow link, and committed that though its test had never failed. The request for a ticket now starts with half a second, and does not use up the rest.
`TestFrozenNodesDoNotUseUpTheHealthyTargetsTurn` shows it.
