# What the judge costs for each interval

Three nodes of two cores can hold 10M intervals a second only if the judge takes 60 to 80 ns for each. On the `peak` load it took 142 ns at best, and now takes 73 to 90.
**The model load is still far off, at about 180.** It has four times the frames and 25 times the violations for each interval.

## The limit

Measured on the machine that ran all of this, an EPYC at 3.4 GHz whose other cores were busy:

| A load from memory | Each waits for the last | Many at once |
|---|---|---|
| Within 512 KB | 4 ns | 0.7 ns |
| Within 4 MB | 165 ns | 2 ns |
| Within 64 MB | 177 ns | 11 ns |

So the shared cache gives nothing, and an entry of 200 frames empties a core's own. **One load that was not asked for in advance costs as much as two intervals may.**

| For each interval | `tidewell` | `peak` |
|---|---|---|
| Cache lines touched, counted from the code | 8 | 2 |
| Those at 3 to 11 ns | 25 to 90 ns | 6 to 20 ns |
| A toy that only decodes, joins and walks, with no clocks, timelines or verdicts | 47 ns | Not run |
| The judge, in its best run | 176 ns | 73 ns |

Of `tidewell`'s time, a third takes in frames, a third visits edges, a fifth tries and publishes violations, and a twelfth prefetches for visits.
After the changes below no function has 6%, but for the prefetch itself at 7 to 10%.

## What was gained

Runs of one build differed twofold. So two builds ran at once on one core, and the figure is the ratio of their median CPU times, over 3 to 5 runs. Violations were compared by a hash.
The loads are those of `BenchmarkTowers`, where `-topology FILE` puts the model load on any graph.

| Load | Time, against ff105e1b | The same on another machine: median ns of 3 runs, before and after | Heap, MiB |
|---|---|---|---|
| `tidewell` | 0.78 | 586, 404 | 139 to 63 |
| `prompt`, with frames of 3 ms | 0.76 | 1,118, 638 | 217 to 81 |
| `network` | 0.83 | 847, 604 | 139 to 63 |
| `peak` | 0.57 | 210, 109 | 479 to 216 |
| `uneven` | 0.67 | 393, 383 | 166 to 70 |
| `recovery` | 0.57 | 775, 386 | 173 to 117 |
| `storm` | 0.99 | | |
| `doubt` | 0.02 | | |
| A GSM network's handovers, 1,080 edges | 0.79 | 482, 402 | 113 to 53 |
| Its interference, 13,817 edges | 0.70 | | 284 to 143 |
| DIMACS `homer` | 0.78 | 633, 397 | 138 to 70 |
| DIMACS `le450_15a` | | 2,039, 1,153 | 197 to 97 |

The other machine was meant to be quiet, and was slower still: it ran 14 loads side by side, at 9024fa59, and its runs differ by up to 1.8 times. In the first machine's quietest moments `tidewell` gained nothing: 179 ns before, and 176 to 197 after.
The first column also has others' changes of the same hours. Real logs, replayed through a whole shard once, took 0.77 of the CPU time (`--network`), 0.72 (`peak`) and 0.72 (after an outage).

| Change | The time with that alone switched off |
|---|---|
| A task prefetches all that its visits read, and guesses where a hit's rows lie. Before, that took four rounds of waiting. | 1.20 on `tidewell`, 1.30 on `uneven`, 1.43 on `peak`. That is with no such prefetch at all. |
| A long window with few classes is joined in tiles of 48 spells. | 1.10 on `recovery` |
| States of two bytes have a dense table of classes. | 0.98, 1.12, 1.03 |
| A page finds its senders in the page before. | 1.00, 1.00, 1.04 |
| Pages leave once all marks have passed them. | 0.98, 1.00, 1.05, and twice the heap |
| Long chains are walked if a long reach made them. The join used to fall back on trying every pair. | 6 on `doubt`, in one run |
| Messages narrow the reach of doubted clocks. Every few spells, it asks whether the partner's end of 1.5 epsilon before was heard of. | A further 7 on `doubt`, and 1.7 on `draggedoutage`, in one run each |
| A visit compares its hulls once, a page keeps its wider hull, and Plan and Commit read no edge that they need not. | Not switched off alone |

A second core cut the wall time of `peak` to 0.56, and of `tidewell` to between 0.6 and 0.95. A hub's edges were already shared out, 32 to a task: four cores took `uneven` to 0.55.

## The 100 MB

My first guess was the judge's steady heap, but on `BenchmarkTowers` both judges held the same: 135 and 139 MiB. Real nodes differ. With 250 towers, bc6d8532's live heap was 60 MB and 1f30fdab's 108, all of the difference in pages.
That is one run each on starved cores, and the second had fallen behind. Closed pages stayed for 700 ms whether or not anything could read them, and the list of spare ones never shrank.

Now a page goes when every live member's mark is 32 ms past it, and spare ones are a `sync.Pool`. A real log of three nodes and 250 towers replays in 44 MB, where it took 77.
If many pages are read back, all stay for 700 ms again. At first one was enough for that, and a real node had one at once, every time. A lone node whose clocks had a long reach still kept them all, at 91 MB.
**No cluster's memory was measured at the model load.**

## Not built

| Idea | Why not |
|---|---|
| A second, fused path for visits that find nothing | By the profile of `prompt`, 11%. It would repeat the conditions of `search` and `publish`. |
| One index of classes for a dense graph, as groups have | Visits are 62% of the interference graph's time, but its lines must still be moved, and it has dozens of stamps an event. An estimated 1.5 times. |
| The toy's bitsets of time and class | By a count of instructions, 37 a probe against 62 with wide bounds, and twice the present cost with many classes |
| One loop for decoding, labelling and classifying | Those six loops are 17% of `peak`. One might be 10%, and would be a second decoder. |
| Decoding a page's rows only for a hit | Most of `peak`'s pages have a hit, and nearly all of `tidewell`'s frames. |

What stands in the way is the fixed work: about 1.2 µs a frame, 0.2 µs a visit with five visits to a frame, and 1.2 µs a violation. None of those has one large part left.
