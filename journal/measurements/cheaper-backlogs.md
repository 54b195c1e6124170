# Making a backlog cheaper

Every verdict is due 10 s after a fault of 30 s, at 1.2M changes a second on nodes of two cores. A restart takes 1.2 s of that. So a node must apply 4.1M events a second, at 490 ns of CPU each with both cores full.
**That is not met.** Counts are from kept logs, applied again with [`experiments/replay`](../../experiments/replay/main.go). Times are from a busy shared machine, and live runs are single.

## All nodes down

A node applied 2.2M a second, at 700 ns each, on 1.5 cores. We had taken a backlog's frames to span 50 ms. A sender with no connection fills them, so each has 1,024 events and half a second.

| Change, by itself | Measure | Before | After |
|---|---|---|---|
| Pairs wait at the *level*, which is where the newest frames begin | Walks a second that stopped at an unsaved relay | 17,000 to 23,000 | 4,000 to 5,800 |
| | CPU for 12M events, in three alternating replays | 6.0, 6.0, 6.7 s | 4.2, 5.3, 5.4 s |
| The same, but 130 ms further back | In two replays of a prototype, against the level itself | 4.0, 3.5 s | 4.4, 3.8 s. Not kept. |
| The window for late frames leaves out what is uncommitted | Latest verdict after 8 s down | 7.3 s | 5.9 s |

The last row is one run of each. Two more of each, on a contended host, did not end in their 36 s.

The outbox also proposed a batch again after 150 ms with no answer, even if it was committed. In one overloaded log a fifth of the frames were there twice. It now goes by the last answer's time, and leaves a committed batch alone.
That was not timed by itself. With it, the window and other work on the judge, 15 s down left verdicts 7.7 s late, against 9.5 s.
With the level too, **30 s down left them 10.7 s late**, in 502 MB, and the cluster was current after 16 s.

| Not built | Why |
|---|---|
| Keep each late process's newest frame unready | It doubles the chunks in memory, and a sender that dies leaves acknowledged events unjudged. |
| Narrow a slab's join by the oldest direct message | It would spare a fifteenth of the node's time, and cost half of that. |

## A hub cut off

The cache was bounded by its number of chunks. Those with whole stamps, or from a backlog, are twice the usual size, and spares kept the largest shape that they had had.

| Change, each on top of the last, for a cut of 15 s | Live heap | Chunks read a second during the cut | In the 7 s of the return |
|---|---|---|---|
| None | 950 MB | 400 to 1,500 | 36,000 |
| Bound the cache at 120 MB | 310 MB | 1,500 to 4,000 | Half as many again, or more |
| Hold a match at once if its relay has long been silent | 340 MB | 500 to 1,600 | 53,000 |
| Try 170 MB | 360 MB | The same | 47,000 |
| Drop first the chunks whose successors have been read since | | The same | 49,000 |
| Postponed matches take their turn in the order of time | | | 44,000, or 47,000 without the row above |
| **A postponed match is not walked again until its relay has saved** | | 30 to 90 | 28,000 |
| Back to 120 MB | 305 MB | About 50 | 30,000, or 33,000 without the successors' rule |

We guessed twice at the order of dropping. A histogram of the cached chunks' times then showed a third front, 5 s behind the present: each match was walked once more when it was referred, through a hundred chunks.

A live node took 694 MB for a cut of 30 s, where it had taken 1,638 MB for one of 15 s. **Its verdicts were still 15.9 s late.** Nearly every chunk of the cut is read once, mostly for one HLC,
since a walk through the hub meets a stamp of each neighbour. That is over two fifths of the judge's time. Two bytes of HLC for each event, kept beside the index, would spare about half of those reads.

## Where that leaves the faults

Each is one run, and none had a missed, wrong or uncertain verdict.

| Fault | Changes a second | Latest verdict | Current after | Most MB |
|---|---|---|---|---|
| All nodes down for 30 s | 1.2M | **10.7 s** | 16 s | 502 |
| The same, uneven | 1.2M | **16.8 s** | 35 s | 528 |
| The same, even, with `--network` | 600,000 | **13.2 s** | 20 s | 512 |
| The hub cut off for 30 s | 1.2M | **15.9 s** | 27 s | 694 |
| | 600,000 | 9.7 s | 13 s | 637 |
| Five times the load for 10 s. The towers ran 6 s late, so this shows little. | 1.2M | 7.0 s | 14 s | 474 |

A start at the full load with `--network` and no ramp had a p99 of 0.66 s in its first five measured seconds.

## An independent test

Sixteen prompt towers shared a rule with others, whose frames spanned 400 ms and came 300 ms late. One detector had a spare step every 5 ms.
With none or two of those, the prompt pairs' p99 was 9 ms. With 9 or 36 it was 18 ms, and the worst 23. So a level does hold up unrelated pairs that are queued, but only for its three steps.
