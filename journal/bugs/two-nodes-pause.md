# Two nodes that pause together vouched for each other

A node [allows for its own pause](short-pause-of-a-node.md) by the lateness of its promptest probe. If a second reference stood still with it, as two VMs on one host may, that probe is on time.
The third node's floors on both are then too high until a probe contradicts them, which takes a pause of over a round trip. With trips of 0.6 ms and jitter, 9 of 28 runs misordered events, by up to 1.3 ms.

Containers that share a kernel are known not to vouch for each other, and 1 run in 210 went wrong. We guess that only one of the two saw the pause, and took a new name.
If all nodes share a machine, no probe is late, and only a sender's round trip limits the pause.

## The fix

The third reference's probes are late, so the case of two can be allowed for. We had expected that to be dear, and it is not: both probes leave together, so the slower answer comes only its jitter later.
`TestNoPauseOfANodeMisordersEvents` now pauses two nodes too.

| Step | Runs with events misordered |
|---|---|
| Before | 9 of 28 |
| A batch waits for each near reference, and takes the greater lateness | 5 of 201 |
| A node that sees its pause raises its ceilings on the others for 250 ms, since they may have paused unawares | 4 of 401 |
| A reference that is no longer waited for still counts by its last probe | 0 of 401 |

In the simulated network, a pair's bounds grow from about 1.40 to 1.41 times its least round trips. With the first step alone they grew to 1.45.

Two limits keep one node's trouble from the others. A reference is not waited for once it is three probes behind, so its death holds batches for 30 to 40 ms, once, and not for 250.
And any but the promptest counts for at most two of its round trips, or a link that is full with a copy would blur every frame. Taking the width of its bounds for that round trip failed, since a pause narrows those.

What is left is a pause of every node that answers promptly. No node has then seen a clock that ran on.

## The third node is far

**Second opinion.** That is a limit only if every node pauses. A far node runs on, and its answer is late by the pause, long before a verdict is due. It is just not waited for.
In the simulation, two nodes and a sender paused for 12 ms. With the third node 8 ms away, 5 of 5 runs misordered events, by up to 3.9 ms. At 3 ms, none did. At 20 ms, a pause of 60 ms did so too.
It was not shown on real nodes.

**Fix.** A batch waits for every reference within a round trip of 250 ms, beyond which one gives no bounds. It counts as stalled two of its round trips later than before.

That alone left 28 of 210 simulated runs wrong, all with a pause longer than the trip one way. We had assumed that a pause shortens no round trip, but it does shorten the one that it falls in.
The far node then passed for a near one that had stalled. With the longer of two trips in a row, none of the 210 was wrong. See `TestAFarNodeShowsThatTheNearOnesHavePaused`.

**Cost.** `bench --network --towers 12` ran once for 3 s in each case, on four shared cores, with a patch that delays one node. Nothing was missed, wrong or uncertain.

| The third node's extra delay, each way | p50, ms | p99, ms | Proven |
|---|---|---|---|
| None | 44 → 46 | 89 → 107 | 50% → 49% |
| 8 ms | 77 → 73 | 169 → 112 | 49% → 49% |
| 30 ms | 31 → 313 | 359 → 543 | 49% → 49% |

To leave out the far bound, and not wait, would not do: the far node's clients hold floors on the other two that take them to have run on.

## What it costs

This fix and [the one before](short-pause-of-a-node.md) were timed together, against the nodes of 3033fc86 under the same load generator. Runs of 6 s stood side by side on a quiet machine of 32 cores.

| `tidewell --network --ramp` | Before | After |
|---|---|---|
| p50, ms | 54.7, 56.0, 54.8 | 57.3, 59.6, 57.5 |
| p99, ms | 75, 83, 76 | 80, 87, 84 |
| Median bounds, ms | 3.8, 3.7, 3.7 | 4.1, 4.0, 3.8 |
| Proven | 49.5% | 49.5% |

So they cost 3 ms at the median, and about 5 at p99. The later nodes also ran the [trace](../../experiments/latency-trace), so that is an upper limit.
Over loopback, p99 was 33 and 34 ms before, and 34 and 39 after. We found [no sound way](../measurements/waits-of-a-burst.md#not-built) to take the probe off a verdict's path.

## An independent test

In the simulated network, one direction between two nodes became 20 ms slower, and `check` judged the frames of three good clocks. No bound was wrong.

| 36 runs of 4 s | Before both fixes | After |
|---|---|---|
| Runs with any `uncertain` time, of at most 76 ms | 5 | 5 |
| Median width of a pair's bounds | 6.0 ms | 8.3 ms |
| The same with no slow link | 5.7 ms | 6.3 ms |

If a node's probes to both peers are that slow, or its other peer is dead, a pair's bounds are 26 ms wide. One run of six then had 44 ms of doubt.
