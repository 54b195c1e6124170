# A stall that fed itself

The capped search that this describes was [later replaced](../decisions/chains.md).

## The problem

At 300,000 uneven changes a second, `verify` broke P3 in three of five runs. The last was 15 s late after one node was muted for 2 s, and 17 s after any
clock's fault. We had concluded that a fast clock was "not the only way in", and suspected the hubs. That was wrong: **an earlier fast clock was needed every time.**

Seed 162601 broke P3 in both of two new runs. We kept a node's log and applied it again, with the recorded ticks and counters in the detector. Timings are from a shared, busy
32-core machine, and serve only to compare.

| Second of the log | Events | CPU for each | Flagged as dragged | Searches by pairs | Steps of searches on saving | Events stepped singly |
|---|---|---|---|---|---|---|
| Before the fault | 342,000 | 3.9 µs | 0 | 0 | 3,800 | 47,000 |
| The node is mute | 306,000 | 11.6 µs | 175,000 | 13,000 | 3,500,000 | 778,000 |
| 7 s after it ended | 280,000 | 14.1 µs | 12,000 | 44,000 | 50,000 | 185,000 |

## The cause

1. The seed's third episode steps one clock 8 h ahead for 1.4 s. Every HLC then stays 8 h ahead, for the rest of the run.
2. The SDK gives a stamp its time if the stamp is early, and also if its sender is held up, since that sender's events may come late.
3. Any stamp with a time, under an HLC that is ahead, was taken as a sign of a chain that may have arrived early. Each pair searched for that chain, for up to 256 steps and 85 µs,
   and so did the receiver's summary, on the one goroutine that applies. A hub's receipt was searched once for each of its 100 pairs, and took them all off the slab's path.
4. So a fault that held up a third of the senders made the judge several times slower, which held up more senders.

The same flag made pairs of a tower and an unmeasured sender `uncertain` for a relay that was only late, which broke P5.

A second cause showed after a power cut. Checkpoints followed bytes and time, so a node replayed up to 10 s of those dear entries. It was ready after 5.6 s, and once after 12.5 s.

## Options

| Option | Verdict |
|---|---|
| A stream that leaves times out is dragged only by a stamp that is itself early | **Chosen.** The documents said so already, and being held up then changes nothing that is judged. |
| A pair first looks at its partner: if that one's HLC passes the receipt's before its readings are late enough, no chain can be early | **Chosen.** It holds under any drag, and covers HTTP senders, whose stamps all have times. |
| Charge a search on saving in full, and make none for a clock that is known to be bad | **Chosen.** A search had been charged only the credit that was left, so one step bought 256. |
| Flag only an HLC that has just risen | A clock that is still ahead raises it at most receipts, and an old drag would hide a new chain. |
| Search once in 100 ms under a steady lead | It can miss the one chain that shows skew. |
| Let the SDK refuse an HLC from the far future | That loses the order which the walk relies on. |
| Checkpoint also after 1 s of applying, and more rarely if the state is large | **Chosen.** |

| Measure | Before | After |
|---|---|---|
| CPU for 90 s of that log | 174 s | 51 s |
| Steps to judge 0.3 s of 25 towers on coarse bounds, a third held up. With no drag it is 1. | 131 | At most 2 |
| The same with a time on every stamp, which only the second option helps | 154 | At most 2 |
| Slowest violation after the mute | 10.0 s | 2.3 s |
| Ready after the power cut | 5.6 s, 1.0 s | 1.0 s |
| Seed 162601 for 3 minutes | P3 and P5 broke | All held; the slowest took 5.9 s |
| Seed 161205 for 150 s | P3 broke | All held; 5.7 s |

What is slowest now is the 5 s for which a cut-off relay is waited for. The first three changes were measured only together on the log.

## A harder case

We then wrote a schedule to hurt: the hub's own clock steps 8 h ahead while all nodes lose power for 4 s. That was **38 s late**, with healthy clocks called skewed 239 times.
The hub's stamps really are early, so its 100 neighbours still searched. Each of their receipts lacked some relay, since senders return at different times, and each relay's frame
made them read their whole backlog again: 40% of all CPU, on the goroutine that applies. Senders then fell over 5 s apart, so their pairs were suspected, and a suspected pair searches at every event.

The SDK sees only the chains whose last message is itself early, and otherwise relies on its measurements. Between two measured processes it now always does. Its pairs still follow a chain
from a partner that nothing measures, but that is not kept for later predicates, and a missing relay casts no doubt there. The same schedule then held, and that episode took 4.5 s.

Senders whose stamps all have times, as over HTTP, still pay for a drag when half of them come back late: 7.6 µs to save each event, against 1.0. Capping what a receiver in debt reads
again halved that. We did not keep it, since it would also forget relays that are missing.

A hub with a fast neighbour still costs about three times as much while that lasts, since an early stamp takes all the hub's pairs off the slab's path.

A node that cannot apply a barrier within 3 s stops being ready, so this stall would also make nodes leave and rejoin service, as one run between machines saw. That run's log was not kept.
