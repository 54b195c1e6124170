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

One pass over 30 s of history costs about 30 s of CPU, so no schedule meets 10 s on two cores. These would help, and are not built:

- A pair that goes on judging while one candidate waits, and holds back only its verdicts. Nothing would be read back during the cut.
- HLCs that a walk can read without decoding a chunk.
- A wider window for the one sender that is far behind. It now grows only to 1.25 times the delay of its acknowledgements, so a busy node lets it catch up only that fast.

## A test that starves

`TestShardsMoveWhileNodesFail` broke P3 on busy machines. Its five nodes, three shards and checker use 1.8 cores at only 1,200 changes a second, on syncs, messages and read-backs, as they did in the first release.
Two copies on two cores held, one of three broke, and four always did, often before any fault. We suspected elections, of which starved nodes held four times as many. With a timeout of 1 s
those stopped, and four copies still broke. So it needs about two thirds of a core, and no fault of the product was found. It passed 25 times running on eight cores at a load average of 50.
