# What a backlog costs

The `recovery` profiles want every verdict within 10 s of a fault's end, at 1.2M changes a second on three nodes of two cores. After 30 s down, that is 3.6M events a second.
We kept nodes' logs and applied them again, and logged each node's busy time and queues in live runs. The machine was shared and its speed swung by up to two times, so only runs side by side compare.

## All nodes down

We expected history to be read back, and relays to be behind. Neither happens: senders stay level, and about 70 chunks a second are read back.

| On two cores | CPU for each event | Walks for each 1.2M events |
|---|---|---|
| Live | 640 to 1,020 ns | 74,000 |
| The backlog of 15 s | 680 ns | 50,000 |

**A backlog is no dearer than live traffic. The judge is simply too slow:** a node with no clients judged 2.4 to 2.9M a second, and one with clients 1.8 to 2.0M, since it also idled.

| Tried | Result | Kept |
|---|---|---|
| Step the detector only after 150,000, 600,000 or 1.2M events, so that neighbours are judged together | 13.5, 14.2 and 12.1 s of CPU, against 14.6 | No. It is within the noise, and single entries took up to 670 ms. |
| Four times the window of late frames, and three times the spread that counts as level | The judge was busy about 95% of the time, against 82% | No. Senders drift 2 s apart, and prompt frames wait 300 ms. |
| While late frames flow, pause between entries for half of the judge's lag, and not twice | 2.1 to 2.5M a second against 1.6 to 1.9M, in three pairs of runs | No, since the pause itself was being removed for its delay. |
| With no pause, twice the window of late frames | 4.4 and 4.0 s behind at the same moment, against 3.8 and 5.2 | No |

With the pause, a full outage of 30 s left verdicts 19.9 s late, and the cluster was current after 56 s.

## A hub cut off

Here a backlog is dearer, by up to ten times. A pair whose walk meets the hub's unsaved events waits 5 s, and then reads those seconds back, each pair at its own time. When the hub returns, its
300 pairs and the postponed ones start from the cut. One walk through a hub reads the HLC of an event in each of up to 100 other processes, and decodes 600 events for each, at 200 µs.

| While the hub catches up | |
|---|---|
| Share of the judge's time in reading chunks back | 42 to 55% |
| Chunks that had been read back within the last second | Up to half |
| Live heap | 1.7 GB, of which a third is the room that one timed stamp claims for all stamps of its chunk |

| Tried | Result | Kept |
|---|---|---|
| Count work on events over 1 s old eight times, so that the hub is saved sooner and judged from the queue | 15.6 s late against 13.4, after 12 s cut off | No. All pairs then fall behind, and more is read back. |
| Room for 12,000, 24,000 or 48,000 chunks, in place of 6,144 | In replay 51, 48 and 51 s of CPU against 67, and 3.8, 5.4 and 5.5 GB against 3.6 | No. Live, with 24,000, a hub that was cut off for 20 s was still 20 s behind 5 s after it returned. |

A relay that is not a hub meets the target (0.9 s even, 3.8 s uneven, after 15 and 12 s), and so does a clock 8 h ahead (0.2 s).

## Judging on behind a candidate

A pair now sweeps on while a match waits for a relay, and puts off only its calls to the timeline. These were weighed before one was built.

| Way | Verdict |
|---|---|
| Publish to a queue as if the relay stayed away, and mend those verdicts if it comes | No. A match that proves apart leaves a hole of 1 ns, and the spans and folds after it differ. |
| Keep the calls, and make them in order when the wait ends | **Chosen.** Spans and folds are made by the same code as before. |
| Walk again at the deadline | Only if the match lacked several processes, had an open interval, or its relay has saved something late enough to matter. A walk 5 s later reads back up to 100 chunks. |
| Wait for the first stamp that the walk lacked | No. If that is the absent hub's, a neighbour that was 10 ms late is taken in only at the deadline. The process that was heard from last goes first. |

The oracle found two mistakes. The edges of a skew window depend on whether the last nanosecond was cited, so a pair that holds anything stops at a doubt. And a late
predicate could lose its place on its relay's list of waiters (`ends`, seed 238).

Counts are from kept logs of `recovery-uneven --faults hub --seed 1`, applied again with their own ticks.

| Change, by itself | Measure | Before | After |
|---|---|---|---|
| Judging on | Chunks read back during the cut of 30 s, on a log that the old code wrote | 91,500 | 20,200 |
| Look for a direct message in all of a hub's chunk, and not in its last 32 stamps | Walks that found a chain, in the first 15 s after the return | 177,000 | 17,100 |

These are medians and ranges of three runs each, in turn, on an otherwise idle 32-core EPYC virtual machine. The hub's run and `verify` ran side by side, on 16 and 12 cores.
The later commit has both changes, the one for a wiped node, and some unrelated work.

| | d22fbe6 | 07f8cee |
|---|---|---|
| Hub cut off for 30 s: the latest verdict after its return | 29.0 s (27.9 to 29.9) | 21.7 s (21.7 to 21.8) |
| Current again after | 49.3 s (44.2 to 50.0) | 35.0 s (33.2 to 36.6) |
| p99 during the cut, of which 5 s is the wait | 6.7 s (5.8 to 9.6) | 5.2 s (5.2 to 5.2) |
| `verify` at 1.2M a second, the blackout and cut-off of seed 183302: the slowest violation | 8.2 s (7.7 to 8.6) | 7.8 s (7.4 to 9.2) |
| Then a node is wiped of 0.5 to 0.8 GB: ready after | 2.7 s (2.2 to 3.7) | 2.4 s (1.9 to 2.4) |

The last two rows show no gain. Neither commit broke P3 there, so those misses need a busier machine or a longer run.

**The hub's return still misses the target by far.** With the first change alone, a run on a busy machine was 31.8 s late, against 27.9 s before. We had expected the cut to leave the cluster
behind, and so to slow the return. But the return is one pass over the 30 s, in which each chunk is already read only about once:

| For each second of the cut, after both changes | CPU |
|---|---|
| Reading back about 2,900 chunks, at 200 µs each. A quarter is the log, and a third the stamps that are not plain. | 0.6 s |
| Joining the hub's 300 pairs | 0.2 s |
| Walks | 0.2 s |
| What two cores have to spare, if all is to be done in 10 s | About 0.3 s |

| Not built | Why it is not enough |
|---|---|
| HLCs that a walk can read without decoding a chunk | The hub's own pairs need half of all chunks anyway. |
| A wider window for the hub | The judge is the limit, and not the hub's acknowledgements. |

The target needs a join that reads only the classes and times of a chunk, from a summary that is stored beside it, and decodes a chunk only at a match.

**Judging on broke `storm`,** and no test showed it. Its p99 went from 0.12 s to 1 s and 15 s, and a third run did not end. A fold begins only with what is published, so a pair that held one candidate judged
the next thousand singly, each with its walks, and again whenever a relay's frame came. A pair now stops as before while its rule is in a storm or it has a fold. That gave 0.12 and 0.20 s, on a busy machine.

## A wiped node

It judged its whole log while that was refilled, and copied a checkpoint only if it was then still 256 MiB behind, which is 15 s of the model load. One cost now decides
whether to ask for a copy and whether to take it, and nothing is replayed while a copy is due. In simulation a wiped member replays 1% of the log, against 6.5%, and with no
shortage of cores is ready no sooner. The log itself must still be copied, since history is read from it.

## A test that starves

`TestShardsMoveWhileNodesFail` broke P3 on busy machines. Its five nodes, three shards and checker use 1.8 cores at only 1,200 changes a second, on syncs, messages and read-backs, as they did in the first release.
Two copies on two cores held, one of three broke, and four always did, often before any fault. We suspected elections, of which starved nodes held four times as many. With a timeout of 1 s
those stopped, and four copies still broke. So it needs about two thirds of a core, and no fault of the product was found. It passed 25 times running on eight cores at a load average of 50.
