# The peak: waiting for memory

This follows [raising the peak](peak-stalls.md). We looked for a stage of a node that could be removed, and found none. **Two small changes took about 5% off the judge. The peak is not shown to have moved.**

## Where the time goes

`skewmon bench --profile peak --towers 1400 --ramp`, on 3 × 2 cores of a busy AMD EPYC virtual machine. One run, at 2.8M events a second and 425 ns of a node for each.

| Stage | Share of a node |
|---|---|
| Decode, label and classify; fetch memory for that | 17%; 6% |
| The screen's joins; refreshing its lanes | 13%; 4% |
| Pairs' turns | 7% |
| Read from peers and write to them | 6% |
| Write and sync the log; read from senders; the ledger; subscribers | 5%; 5%; 4%; 3% |
| The scheduler; workers that spin | 4%; 3% |
| Within those: all copies outside the kernel; checksums | 2.5%; 0.5% |
| Mark garbage | 1.4% |

The code that fetches ahead is itself 13% of a node, so the judge waits for memory. Besides some 60 bytes an event, a frame fetches 3.7 KB of its process:
the writer (1,592 bytes), track (1,136), chunk (744) and a clock (280). A core has 1 MB of cache, and 2,000 towers pass 15 MB through it at each flush.

At 3.6M a second a node made 84 MB of garbage a second. Half was the log's own bytes, which Raft's leader copies once more, and a sixth was new chunks.
In 3 s of an execution trace each node had one or two collections, of 46 to 125 ms. That is over 1% of the time, so it probably sets the p99.

## Measuring one percent on a noisy machine

Whole runs could not tell these changes apart. So a trial build turned each on or off at random for every entry, in the live nodes, and logged how long the entry took for each event.
We compared the logarithms, less the median of the twenty nearest entries. One run of 20 s then weighs ten changes at once, with a standard error of 0.5 to 0.7%. Switches that did nothing read up to 1%.
It cannot weigh what pays in a later entry.

| Change, alone | Time to apply an entry of `peak`, in each run | `tidewell`, with or without `--network` | Kept |
|---|---|---|---|
| Fetch lanes, then their ties, then the neighbours, then their keys | -4.0%, -4.2%, -3.3% | -1.3%, -1.0% | Yes |
| A dense table for the classes of states of up to two bytes. It adds 129 KB to a rule's 512. | -1.6% | -1.2% | Yes |
| That without atomic words, in a loop of its own | -2.8% | | No: it is a data race |
| Fetch the classes ahead from the old table | -0.8%, with it on for only half of those entries | | No |
| Fetch a share's offers all at once; one ahead | -1.5%; -0.3% | ; -0.5% | No. The first is worth another run. |
| Fetch the offers again before they are recorded | -0.9% | | No |
| Fetch a new chunk's columns | -1.1%, -0.1% | -0.5% | No |
| Leave out the keys of a neighbour that is behind | -1.1%, +0.3% | +0.3% | No |
| Fetch an entry 2 KB ahead of its parser | +1.0% | -1.3% | No |
| Fetch only the first eight points | +1.8% | +0.6% | No |
| Spread a frame's fetches between its stages; fetch twice as far ahead | +0.1%; +0.8% | +0.6%; -0.1% | No |
| Fetch arrivals, a full lane's neighbours, due labels or predicates' names; less of a chunk; fewer lanes at once | Each within 0.5% | | No |

**A line that is dear in the profile mostly only passes its wait on** to the next line, once it is fetched ahead.

## What is still unknown

We also tried staggered key frames, one worker, spare threads, no zeroing of the log, no checkpoints and a larger heap, in 36 runs with 2,400 towers.
The host was taking time from that machine, and all runs but one fell behind, so they rank nothing. In the two quietest rounds one worker fell 2.0 to 2.3 s behind on 1.4 cores, and two 0.2 to 2.2 s on 1.6, leaving out two runs whose load stalled.

10M a second on two cores needs under 170 ns an event, and what is outside the judge takes about that by itself. The next steps would be a smaller record for a calm process, and buffers for the log that are used again.
