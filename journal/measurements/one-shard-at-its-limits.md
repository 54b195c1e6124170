# One shard at its limits

The aims were 10M intervals a second on three nodes of two cores, every verdict within 10 s of a 30 s outage's end, and 150 ms at worst when a node fails. None had been run on the new judge.
Wall-clock figures are from a virtual machine of 32 EPYC cores that ran nothing else. **Most are single runs,** of 5 or 6 s for `peak`. Shares of CPU are from profiles on a busy machine, at a third of the load or less.
The judge itself became much cheaper meanwhile, so only rows that say so show one change alone. No run below had a missed or wrong verdict.

## The peak

| p99 in ms, `--profile peak --ramp`, one shard | 3M/s | 4M/s | 5M/s | 6M/s | 8M/s | 10M/s |
|---|---|---|---|---|---|---|
| 3 × 2 at 1f30fdab, beside another cluster | 432, 136, 95 | 2,949, 451, 226 | | | | |
| 3 × 2 at 5fffad7b | 332 | 584 | 2,441 | | | |
| The same, with the checkpoint and the limits below | 72 | 111 | 945 | | | |
| With the cheaper judge | | | 3,443 | 1,092, 635 | | |
| With entries that grow | | | 113 | 352 | | |
| With a longer queue, at 06d8fe10. 4.5M/s gave **94**. | | | 110, 140 | 149 | | |
| 3 × 4, before and after entries grew | | | | | 136; 100, 124 | 7,627; 5,439 |

So the peak is about **4.5M/s on 3 × 2,** and just under 8M/s on 3 × 4, where 9M/s gave 434. Three nodes of 8 cores leave the towers 8, which make under 6M a second, so that was not run. Three of 6 cores, with small entries, fell 1.4 s behind at 8M/s.

### Where the time goes

At 5M/s on 3 × 2, a typical verdict took 48 ms and the slowest 1% 113. A frame's first event waits 40 ms for its flush, and 26 ms pass from the node to its entry's end: 8 of them applying, and the rest in the burst, Raft and the queue.
A partner's frame comes 16 ms later, since the nodes take turns, and delivery takes 6. The nodes used 1.4 of their cores, and applied entries for two thirds of the time.

| A node's CPU, three nodes at 2.4M/s | Share |
|---|---|
| Computing: the judge and the shard around it, as what the rows below leave | 52% |
| Disk: writing and syncing the log | 12% |
| Sending: links between nodes; subscribers; senders and clock probes | 11%; 7%; 5% |
| Scheduler; ledger; the rest | 5%; 3%; 5% |

**The limit.** A node takes 280 ns an event. The judge's roofline is 37, and ten bytes an event cost about 25 to copy, send twice and write. At 60 ns, three quarters of two cores would hold 25M/s, so we are at five times the limit.
What stands in the way is the cost of a *frame*. With 4,000 towers and five events in each, a frame took 11 µs on the busy machine: 6 in the judge, and about 1 each in ingest, the ledger and the shard. Nearly all of that is cache misses,
and a tower sends 25 frames a second whatever the load. Only a longer flush would thin them out, and 40 ms already leaves little of the 100.

**The slowest 1%** were not traced. Collections, checkpoints and fresh memory are the known pauses. On such virtual machines the first touch of a megabyte can cost 10 ms, so a node that is still growing falls behind, and near its limit takes many seconds to recover. That is probably why 5M/s once did worse than 6M/s.

## What changed

| Change | Why | Its gain |
|---|---|---|
| A head is encoded once, beside the decoding, and a checkpoint copies that into memory that it reuses. Replicas' default intervals differ a little, so that they pause apart. | It encoded nine heads for each process, and copied the whole three times into fresh memory. | Alone, in a replay of 1,100 towers: a pause of 6 ms, not 14 to 59 |
| A frame's sender is found once, by its handle. | It was looked up by name seven times. | With the above, the replay took 1.8 s, not 2.05 |
| The heap may grow by two seconds of garbage, and prompt frames are held only once the judge is 150 ms behind. The log's cache keeps what is yet to be applied. | 440 MB and 2 MB were chosen for 1M/s. | The third row above, with both changes before it. **It costs memory:** 1.1 GB at 4M/s, not 0.95, when it was four seconds. |
| An entry may hold 50 ms of what its node saves. | A burst made four, each with a step and a commit of verdicts, and too few tasks for several cores. | Alone, at 6M/s: p50 61 and p99 352, against 438 and 635 |
| No zeros are written ahead of large writes, and the ledger passes over a backlog's frames. | Each was 3 to 4% of a profile, for nothing. | Not timed alone |
| A held sender cuts its frames less often, the further it is behind. | So that a node which is behind pays less for each event | Not timed alone |

| Tried or weighed | Outcome |
|---|---|
| A step for each burst or flush, not each entry, in a replay | 2.39 s and 2.67, against 2.40. A step for every two flushes took 4.75, since a step moves a mark only so far. |
| One worker, leaving the other core to the rest of the node | 1.9 s behind at 6M/s, against 0.35 |
| Spare threads at all times | 1.3 s behind there, and 2.6 with one worker |
| Reusing entries' buffers | Not built. They are under half of 38 bytes of garbage an event, and collecting is 2 to 5% of a node. Raft, the cache, the ledger and the machine would all need to own them. |
| Encoding a checkpoint off the applier | Not built. What is left of the pause is 5 µs of cache misses for each process, most of which a snapshot would have too. |
| Only two replicas judge | Not built. Each of those two has as much to do, so the peak is the same. |

Staggering was first put into the count itself. That moved the seeded simulation's schedules, and three of its scripts then failed: by a needless election, a slow one, and a returning member that kept its copy apart.
They were [traced and mended later](../decisions/tests-that-failed-by-chance.md#three-simulations-that-depended-on-their-schedule). Without the stagger the second fails too, at seed 10 of 60, and the others pass.

## After an outage

This section and the next are [superseded](../decisions/cheaper-recovery.md).

| Latest verdict after all nodes were down for 30 s, at the model load | |
|---|---|
| 1f30fdab | Did not catch up in 38 s, after 10 s down. With only 30 towers it judged a third of a second in each second. |
| A search goes no further than epsilon between clocks that are not in doubt | About 32 s |
| Long windows are joined in tiles, and their meetings are not counted one by one. A backlog is admitted in lumps. | 16.0 s |
| With entries that grow | No better: it had not ended after 78 s, where the row above took 75 |
| A node keeps 100 ms of work in hand, not 50, and may be 300 ms ahead of its peers, not 100. Spare threads at all times. | 11.5 s, in 1.65 GB |
| **As shipped:** the same without spare threads, and with half the room for garbage | **17.1 s,** in 775 MB |
| That, with spare threads while many senders are over 2 s behind. Not kept. | About 26 s, on a host that withheld 5 s of CPU |

So the run of 11.5 s is unexplained. It may have been the room for garbage, or luck: no setting was run twice.

**The first cause.** An outage's events have bounds that are seconds wide, so each search reached the full 500 ms, and met a hundred times as many intervals. But test 2 refutes all beyond epsilon unless the clocks are in doubt,
and doubted clocks with such bounds are `uncertain` anyway. `clock.Reach` now says so.

**What is left.** A node is ready a second after it starts, so 10 s needs 4M events a second, and 5 s needs 9M. In a replay on one core the machine takes about 400 ns for each: 37% to try and publish violations, of which 22% is walks,
29% to find them, and 10% to decode. No bounds prove or refute an outage's violation, so each needs its walks.

| Tried on that replay | Outcome |
|---|---|
| A walk prefetches the next eight processes' events | 5.4 and 6.0 s, against 5.6 and 5.9 |
| A volume keeps the pages that are still in memory | No fewer were read back. |

## After a hub's return

A hub that was cut off for 30 s left verdicts about 26 s late, before the judge was made cheaper. At 06d8fe10 it was about 35 s, read from the run's progress. We do not know which change cost that, or whether the runs differ so much.
Its events have wide bounds, so its violations need walks, and 1,500 of those a second touch every page of every process. So all the cut's history is decoded again, and about twice: late candidates follow the hub's saved events,
its own pairs follow its mark, and pairs that waited 5 s for it as a relay follow their own time.

A volume used to guess that a reader wanted its first page, and now goes straight to an event's. A page that was read back stays for as long as it is used.

| A replay of a 12 s cut among 200 towers, with 11,900 pages | Pages read | Most MB |
|---|---|---|
| Before: kept for 700 ms | 29,400 | 661 |
| Kept until unused for 700 ms | 19,600 | 657 |
| **350 ms** | 22,000 | 499 |
| 90 ms | 25,300 | 434 |

That saved a tenth of the time. To read each page once would save another fifth, which is still far from 10 s. A walk needs a cheaper form of the past, such as each process's stamps alone.

## When a node fails

| Worst verdict, ms | Killed | Frozen |
|---|---|---|
| 1f30fdab, beside another cluster | 76 to 243 | 152 to 389, and once 1,150 |
| With the checkpoint and the limits | 71, 92, 63 | 186, 144, 136 |
| A subscriber leaves a silent node after 90 ms, not 120. The flush was 10 ms, and all three frozen nodes led. | 72, 76, 69 | 318, 225, 189 |
| The same at 06d8fe10, with a fault every 7 s and not 6 | 57, 85, 62 | 150, 131, 494 |
| 4M/s as in `peak`, with a fault every 5 s | 348, 922, 189 | 1,134, 276, 292 |

With 24 or 48 towers, a frozen follower cost 100 to 115 ms in all but two of eleven freezes, and a frozen leader 128 to 182, though its successor was elected after 55. We did not find the rest.
At a flush of 40 ms, a sender's oldest event has waited 40 when its node falls silent, and the sender waits 135 more, since a node answers only every second batch. An answer to each would save 55 ms, and still miss the aim. It needs a way to tell the sender, and was not built.

## Over time

A soak on one core had drifted from 0.6 s to over 3 s in 47 minutes. Three nodes and 24 towers now shared one core for 31 minutes, at 48,000 changes a second. A node took 14.7 to 15.6 s of CPU in every minute.
Its live heap grew by 6 MB, mostly the log's four bytes for each entry that is kept. The drift did not show, but that is not the first soak's load.
