# One probe for each burst

A batch [waits for a probe](../bugs/paused-with-node.md) that left after it arrived, in case its node was paused with it. Probes went every 10 ms, and a waiting batch moved to its connection's own goroutine.
So it also left its burst, and the judge ran for every few frames. The benchmark never showed this, since its nodes share a machine and skipped the wait. With `--network` they now take each other for other machines.

The reader now keeps such batches, asks for one probe of each reference when the burst ends, and takes them all at the first answer. That deleted the hand-over between goroutines.
An HTTP request asks for its probe in the same way. In a large cluster, wanted probes are spaced so that a reference answers about 6,000 a second, but never over 10 ms apart.
Only probes that are 10 ms apart count towards the 100 that settle a slow path, or a stall could have passed for one sooner.

With 60 towers and `--network`, p50 and p99 were 19 and 29, 19 and 47, and 18 and 25 ms. Waiting in the burst for the next regular probe gave 27 and 54, in one run. The [trace](../../experiments/latency-trace) has both.
The nodes used 1.1 cores against 0.9. With 150 towers, and before closing measurements, paying the wait took 18 and 49 ms to 24 and 59, in one run each.

The floor is the quicker of two round trips between nodes, whose median is 1.3 ms each. The stage takes 1.7 ms on idle cores, and 2.4 to 5 ms beside a judge at the full load.

We also ended each burst after 1.8 ms, so that probes overlap with the rest of it. At the full load and 20 ms, gathering fell from 5.5 to 2.1 ms. But the judge then runs more often, and fell behind in the one run: p99 was 272 ms.
Runs without it ranged from 60 ms to seconds on that busy machine, so this is not settled.

## Not built

| Idea | Why not |
|---|---|
| Probe as soon as a burst's first batch comes, and again after each answer | The last batch then waits for the probe under way, and then for its own. It gains only if the burst ends in a silence of over a round trip. |
| Time the probe to the expected burst, and accept it for a batch that would have been there on the quickest trip | That assumes that the sender's clock has not fallen against the node's. Two VMs that are paused one after the other break just that. |
| Let the log's own round trip confirm the clock | The bounds are in the entry, so followers would have saved and judged them before the answer came. |
| Send the probe with the [cue](closing-measurement.md), and always hold the frame's tail | It would hide the whole wait. But a tail's saved bounds could then be false, and every proof relies on their holding. That was not worth 2 ms. |
