# Making the detector fast enough to run on every replica

Figures are nanoseconds an interval from `go test ./internal/judge/detect -run '^$' -bench Towers`, on a shared 32-core EPYC virtual
machine. It was busy, and the same binary varied by up to a factor of two between minutes. So variants ran side by side, and each cell
lists every run.

## The wrong guess

The design rested on an estimate of 150 to 250 ns an interval. The first version took 400 to 800. At 1.2M intervals a second that is
most of a core, on one goroutine, and the first full runs fell behind and never recovered.

## Falling behind must not make it slower

The average cost was not what sank those runs. Seven loops each turned a short stall into a permanent one:

| Loop | How we knew | Fix |
|---|---|---|
| Late senders mark stamps full, and each full stamp was checked against its event, on disk by then | 61% of a node's CPU was in chunk loads under the causal walk | Believe the SDK's stamps, and mark them full later |
| Late frames had wide bounds, so 15 times as many pairs needed a walk | Median width 3 ms in a 2 s backlog | Take the upper bound from the first later message to arrive. Pass over pairs that one direct stamp orders. |
| A lagging node asks for longer frames, and the join examined every pair of equal classes | 40 ms frames cost 528, 573; more than 10 ms ones | Join by class and time, in linear work: 329, 428 |
| Chunks were dropped by wall time, which runs ahead of a slow node | After a 7 s outage at 600,000 a second, loads took six times as long as first decodes, and the cluster was still behind 90 s later | While behind, keep the 6,144 most recently used. The same run then caught up, with a worst verdict of 5.7 s. |
| An outage leaves its events with wide bounds, which switched off the direct-stamp short cut | 1519, against 714 with it | It is needed off only for bounds fine enough to confirm epsilon |
| Saving outran judging, since each entry gave a predicate one quantum | After an overload at 480,000 a second, all was saved at once and judged 65 s later | A step makes up to eight passes while many predicates are behind, which holds ingestion back |
| Each lagging predicate read seconds of its neighbours' chunks alone, through a cache of three | Loads were half of the apply goroutine | Predicates go 268 ms at a time, together. Chunks stay longer while any is being reloaded. |

To see whether a loop remained, we delayed the towers' frames unevenly in the benchmark: a third by 2 s, each by up to 3 s, each at its
own pace, and twelve by 6 s. Each chunk was read back 0.3 to 1.1 times, and an interval cost 406 to 735 ns. So a backlog costs up to
about twice the steady rate, and a node that is more than half busy may not work one off.

## Merge each pair, or index by the compared value

Both are built. The merge is the plain sweep, and the index is `pair_skip.go` on top of it, so their verdicts are the same.
`experiments/detector/merge-only.patch` removes the index.

| Load | Merge only | With the index |
|---|---|---|
| Tidewell, 10 ms frames | 1117, 1175, 1236 | 367, 438, 460 |
| Tidewell, 40 ms frames, as after a failover | 755, 839, 886 | 218, 227, 286 |
| 2,500 towers, 4,096 channels, 40 ms frames | 744, 752, 787 | 173, 180, 196 |
| Four hubs of 300 neighbours, up to 50,000 changes a second | 7530, 7734, 8012 | 513, 531, 624 |
| Tidewell with no clock bounds | 1437, 1685, 1871 | 864, 1015, 1052 |

The cluster agrees. These are three alternate runs of each at `5942c84` on a contended host, 8 s long or 18 s for `failover`, with the call of `skip` taken out for the merge.

| Profile | Merge only | With the index |
|---|---|---|
| `tidewell`, p99 ms | 1,910, 177, 112 | 48, 39, 41 |
| `uneven`, p99 ms | Over 10,000 in all three | 47, 40, 53 |
| `failover`, worst ms | 8,397, 3,838, 4,530 | 220, 305, 215 |

We expected the index to win only on hubs. It wins everywhere, because the merge mispredicts a branch at nearly every step, six times
an interval. The merge alone cannot hold Tidewell on one core.

The index is built for each visit, over the shorter side only. A lasting index for each process would have to be rebuilt for every
chunk that is read back from disk, and was not tried.

## What else was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Huge pages under the heap | 570, 707, 758 | 535, 596, 624 | Yes |
| Decode a frame at a time, with the position in a register, and classify small states from a table (Tidewell) | 848, 858 | 463, 507 | Yes |
| The same, on 49 towers | 329, 454 | 358, 404 | |
| Prefetch from assembly (Tidewell) | 312, 334, 428, 527 | 345, 369, 382, 543 | No |
| The same, on 2,500 towers | 196, 199, 229, 269 | 158, 172, 195, 226 | No: 15% on one load is not worth assembly |
| A million idle predicates: visit them once a second in memory order, not at each heartbeat | 2.83 s of CPU a second | 0.86 | Yes, above 5,000 predicates |
| Index a rule on distance by bands, and join neighbouring bands (`check`, events a second) | 0.37M | 0.75M | Yes |
| An `all` rule that nearly holds (`p.ch != 0` over 600): test only openings that bounds leave near the last stop, not every one within a margin | 4571 | 606 | Yes |
| A crowd with coarse clocks: limit its search by the time covered, and call the rest uncertain | starved the pairs | 1151 | Yes |
| `pairs` over 500 processes at 100,000 changes a second: predicates take turns, 300,000 a second (p99) | over 10 s | 4.7 s, 7.3 s, and rising | No |
| The same, 125,000 turns a second | | 1.5 s | Yes, for dense graphs. Large groups got [an index of their own](large-groups.md). |

The profile's flat time sat on first touches, so we took the detector to be bound by memory. That was at most half right: 49 towers,
whose working set is a twelfth of the size, cost nearly as much an interval as 600. What remains is spread thinly, about equally between
decoding and the fixed cost of visiting a pair. That fixed cost is why a 10 ms flush is so much cheaper than a 5 ms one.

At 1.2M a second, the backlog of a 7 s outage of the whole cluster drained at about 0.9M a second, so it grew. One goroutine applied a
shard's log. That led to [using every core](many-cores.md).

## A million idle predicates

| Finding | How we knew | Change |
|---|---|---|
| After 32 s, all 50,000 processes began a new chunk together. The old ones were dropped 100 ms later, but dozing pairs came for them up to a second later. | A 20 s run took 1.3 cores and a 50 s run 1.55, with a third of it in chunk loads. Short runs had hidden it. | A small chunk stays for 2.5 s |
| That raised memory to 2,256 MB, since a chunk of 32 heartbeats is mostly clock bounds | The next run | A key frame also comes every 8 s: 1,633 MB |
| Each heartbeat was its own batch and reply | Socket writes were 7% of the profile | Heartbeats leave in ten groups a round |
| A checkpoint of 1M cursors stalled the shard every 10 s | 0.75 s each | A state over 32 MiB is saved less often |
| Guess: a pair's two steps for each second of heartbeats are the cost, so a short cut for quiet pairs will save a fifth of a core | `BenchmarkIdle` gave 551, 581, 615 ms a second without it, and 570, 590, 612 with it | Dropped. The time goes to the first touch of each predicate, track and clock, which a short cut needs too. |

Three small changes then took it from 1.08 cores to 0.89, each by about 0.05 in one run: no search for a stretch to skip among fewer than four events,
a patrol on one core, and a heap that grows by a third between collections and not by a quarter. Memory rose to 1,867 MB.

Expiry had a stall that no short run could show. Once the disk budget was reached, and if any predicate was a few seconds behind, finding
each process's oldest needed event took about ten chunk loads: 0.5 to 1.8 s for 600 processes, every 20 s. Expiry only has to know
that the need lies past the mark, and one event shows that.

## The cost of a visit

A shorter flush means more frames and more visits to each pair. At 3 ms an interval cost 625 to 700 ns, against 385 at 10 ms. These figures are from a host that was
contended throughout, with old and new side by side on two cores.

| Change | Measured | Kept |
|---|---|---|
| Keys hold labels, and a chunk sums up its clocks once. A skip then reads no points or clocks, and goes right to the newest event. Chunks take 128 frames, not 32. | 625 to 555 ns at 3 ms; 164 to 185 on the large load | Yes, though the gain was a third of what we expected |
| Read several processes' lines at once, one level of pointers at a time | Decoding 3.9 and 4.0 s against 3.1; judging 5.6 and 5.8 against 5.3 | Yes |
| Wake pairs from a dense array, and not from the pairs themselves | It had been 7% of the detector. With the two rows above, the large load went from 215 to 126 ns. | Yes |
| One hand in place of two, in case lines bounced between cores | Judging 3.0 s against 2.3 and 3.1 | No |
| End a match by keys | From 9% of the detector to 3% on the large load. Most matches there were steps across a chunk's edge. | Yes |
| Skip at every visit, also for a million idle pairs | 1.41, 1.41, 1.62 s a second, against 1.04, 1.19, 1.51 with single steps | No |
| Check each frame against its neighbours as it arrives, and visit only pairs that match | Not built. Pairs would then lag by a second, and one late frame would send them all back to disk, as happens to [large groups](large-groups.md). | |

We had expected to save instructions. The profile kept its shape, with the time on whichever line was touched first, so the cost is the caches being cold at every flush.
Prefetching had gained nothing [before](#what-else-was-tried), when it fetched only the data and not the five structures that lead to it. Plain reads do as well as
assembly, if the loop holds nothing else.

Runs differed by more than any of these gains. The rows in seconds are CPU time in one `tidewell` run in which only the second node had the change. Every
replica does the same work at the same moment, so the host's noise is nearly the same for all three.

Skew across a whole fleet is still dear. Stamps are then sent whole, and every event is stepped over singly: with clocks spread over 14 ms, three cores fell behind at 1.2M a second.
