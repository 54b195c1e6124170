# Catching up sooner after an outage

[An earlier look](cheaper-backlogs.md) left three faults over 10 s late at 1.2M changes a second, on nodes of two cores. A restart takes over a second, so a node must apply 4.2M events a second, at under 480 ns each.
We kept a log of each fault, and applied it again with [`experiments/replay`](../../experiments/replay/main.go). The host had a load average of 50 to 95 on 32 cores, and one build's times varied by a fifth.

## A slow network: one slow trip held a frame

A frame of an outage gets the clock measurement of the batch that brings it. The judge holds the frame if that is worse than before the outage, and a backlog's batches often are slow.
So a tenth of the senders always had frames held, for up to 6 s, and their neighbourhoods were judged from disk.

Any batch that left after a frame was cut could have brought it, so any such trip is as good evidence. A node now carries back the quickest. It starts again if a newer trip contradicts that one, or its own clock was in doubt.

| `recovery --network --faults down --outage 15s`, one run each | Senders with a frame held | Chunks read back a second | Latest verdict |
|---|---|---|---|
| The batch's own trip | 10 to 25% | 2,500 to 7,300 | 13.3 s |
| The quickest since the frame was cut | Under 1%, after the first second | 583 at first, then under 20 | 8.1 s, and 9.0 s for 12 s down on a busier host |

The second row has the judge's changes below too. We did not take the best of each direction apart: a drifting clock could then get a range that no single trip supports.

An independent test simulated 24,000 batches for each fault. A freeze in the outage stayed hidden in 1,695, against 2,756 by the batch's own trip, and a node's freeze did no more harm.
If the sender froze while its backlog was sent, the range missed by over 1 ms in 14,740, against 12,534, and by at most 3 ms more. It proves nothing in either case.

## An outage's events

No bounds order them, so nearly each has a candidate of its class within epsilon. Joining took 30% of the judge's time, walks 16%, and decoding 10%.

| Each on top of the last. CPU seconds of three replays on one core. | Even, 12M events | Uneven, 12M |
|---|---|---|
| Before | 4.8, 4.5, 5.2 | 5.1, 4.5, 4.1 |
| A slab drops in bulk what direct messages settle, as the screen does | 4.9, 4.9, 4.3 | 4.6, 4.5, 4.4 |
| A turn finishes the slab that it has joined | 4.7, 4.8, 4.5 | 4.6, 5.3, 4.6 |
| A walk compares a carried frame once, and a slab looks for its end nearby | 3.8, 4.2, 4.3 | 4.0, 4.2, 4.6 |
| A wave runs in the order of its slots, so that neighbours share caches. Not kept. | 4.2, 4.2, 4.2 | 4.1, 4.0, 4.5 |

The first two steps are within the noise. Profiles put joining at 25% after them. The profile is now flat: no function has over 6%, and most of the time is cache misses.

| Not built | Why |
|---|---|
| Narrow the bounds by the clock's rate before and after | Nothing shows that the rate held in between. `max_drift` alone allows 30 ms, which is six times epsilon. |
| Shorter frames in an outage, to stay in the caches | Frames of 160 events with wide bounds cost as much: 260 to 340 ns an event. |

## A hub's return

It reads about 2,400 chunks back for each second of the cut. Each took 110 µs and left 35 KB of garbage.

| Each on top of the last, for a cut of 12 s | CPU seconds of two replays | Live heap |
|---|---|---|
| Before | 7.7, 6.8 | 328 MB |
| History lends one buffer for chunk after chunk | 7.3, 7.0 | |
| Events with full stamps are labelled by the short path | 7.0, 6.4 | |
| The log is read by pages of 4 KB, and its cache holds only what it spans | 6.8, 6.2 | |
| While room is short, a chunk of a backlog's size is not kept for half as many events | 7.1, 6.3 | 294 MB |

We guessed that both workers would wait for the same chunks. They do not: a replay uses 1.76 of two cores.
An HLC for each event beside the index was not built. It would add a seventh to the log. The hub's 300 neighbours must be read for their own pairs anyway, and many of the rest are within some walk's reach.

## The rest of the node

The judge is about 60% of a node that is catching up.

| What | Seen | Done |
|---|---|---|
| Pings | A client that waited its turn asked for a reply every 25 ms. Reads and replies took up to a seventh of a node. | Such a client asks every 100 ms. They then took up to a tenth. It notices a frozen node up to 75 ms later. |
| Memory | A live heap of 330 MB took 622 MB, by the collector's headroom. | The node sets a soft limit of 440 MB, which yields to a heap that needs more. At 3M a second it took 464 and 474 MB against 494 and 498, with no worse p99. In a replay of a hub's return, collecting went from 5% of the time to 10%. |
| The start | Half a second passes before replicas open, while a node listens for peers that know a newer roster. It is longer between machines. | Nothing. That guards against an old disk. |
| Clients | All go to the first node that is ready, and spread out over the next seconds. | Nothing |

## Where that leaves the faults

**No fault of 30 s was caught up within 10 s.** Each row is one run at 1.2M a second. None had a missed or wrong verdict. The second host ran two benchmarks at a time, and nothing else.

| Fault of 30 s | Host | Latest verdict | Current after | Most MB |
|---|---|---|---|---|
| All nodes down, before these changes. Its towers ran up to 3.7 s late. | Busy | 18.0 s | 35 s | 552 |
| All nodes down | Busy | 13.9 s | 23 s | 473 |
| The same, uneven | Busy | 15.9 s | 37 s | 473 |
| | Second | 13.9 s | 23 s | 469 |
| The same, with `--network`. 0.01% of the time was uncertain. | Second | 17.0 s | 35 s | 493 |
| The hub cut off | Busy | 17.9 s | 34 s | 493 |
| | Second | 15.8 s | 26 s | 481 |

Three more runs on the second host were stopped some 40 s after their faults, while 4 to 14 s behind: the even outage with and without `--network`, and the hub with it.
The first two, which ran together, also lost about 6 s at the start. We did not find out why.

Hosts differ by more than these changes gain, so the table cannot be compared with the earlier 10.7 s. In a calmer minute of the busy host, and before the memory limit, a cut of 20 s left verdicts 7.5 s late.
What is left is about 640 ns an event, against the 480 that there are, spread over the whole node. Every replica judges everything, so more cores are the remedy for now.
