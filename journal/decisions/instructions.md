# Counting the judge's instructions

## The problem

[Judging in slabs](slabs.md) left the judge at 300 to 700 ns an event, where the aims are 83, and 167 with wide bounds. It blamed cache misses.
That could not be tested by timing: the same binary on the same input took 278 ns and, seconds later, 832. The machine has no hardware counters.

Two methods got round that.

- **Cachegrind** counts instructions, simulated misses and mispredictions, the same in every run. Go needs `GOMAXPROCS=1 GOGC=off GODEBUG=asyncpreemptoff=1`.
  A run that stops after the warm-up is subtracted from a whole one. The last level was set to this processor's 1 MB L2.
- **Variants that take turns** within one process, a flush each, share the host's noise. Their medians can be compared to a few percent.

The loads were those of `BenchmarkTowers`, with each flush of all towers as one batch. A checksum of all violations stayed the same through every change.

## What the counts showed

An event took 1,900 to 3,300 instructions and 10 to 15 misses. The guess had been a few hundred instructions. No function had more than a tenth.

**Misses are the smaller part.** With no fetching ahead at all, the judge was only 5 to 15% slower. With all of it, time still swung twofold with the host's load.
So the judge is bound mostly by instructions, on cores that other tenants probably share.

## What each change gained

Instructions an event unless it says otherwise. "Wide" has bounds of 4 ms and a flush of 10 ms.

| Change | Gain by itself |
|---|---|
| A stamp is 4 bytes, not 16, and an event's ends are a column. A decoded event is 71 bytes, not 121. | Wide: 12.8 to 10.5 misses. None in instructions. |
| The join's stages list what is left without a branch, in tiles | Wide: 26 to 21 mispredictions, with the change above |
| `Compare` first tries the references in the order in which both clocks have them | 392 to 233, on a recorded log |
| A pair no longer tests an interval's end against its own start. That had also evicted the remembered test. With two smaller changes to `extend`. | `Compare`: 354 to 157, on a log recorded with `--network` |
| The slab tells the matching how far back its partners lie | 97 to 21 in the search, on that log |
| A walk takes a stamp straight from the packed column | About 330 to 215, on that log |
| A pair that has nothing to judge builds no cursor | About 110, with a flush of 5 ms |
| One loop reads all usual events, whatever the state's shape | About 470 to 370 with a flush of 5 ms, once two hidden calls of `memmove` were gone |
| Prefetch instructions in place of loads, for a frame | 16 to 27% of the time to add it |
| The same for a long slab with wide bounds | 17 to 20% of the time to judge it |

| In all | Before | After | Mispredictions |
|---|---|---|---|
| `tidewell`, flush of 10 ms | 1,934 | 1,568 | 12.3 to 8.4 |
| `tidewell`, 5 ms | 2,603 | 2,154 | 16.7 to 13.2 |
| Wide | 3,298 | 2,366 | 26.5 to 16.3 |
| A backlog: 40 ms, and bounds of 16 ms | 2,587 | 1,798 | 20.1 to 10.5 |
| `peak` | 836 | 815 | 3.5 to 3.5 |
| `hubs` | 4,474 | 4,310 | 18.2 to 20.8 |

That is 17 to 30% where towers talk, and next to nothing on `peak` and `hubs`. The plan had been for a factor of three.

## What failed

- **Estimating Go's code by eye.** Every loop came out at two to three times the guess. A decoder meant to take 55 instructions took 221, and 171 with no bounds checks.
  Assigning several fields at once, slicing, and any call within a loop each cost more than they look.
- **Chains that were not cut by time.** The first branch-free join followed every event of a class in the slab. With 80 events a frame it cost 368 where the old one had cost 221. Tiles bound that.
- **Fetching everything for a pair,** four levels ahead, cost 700 instructions a visit and gained about as much. Three requests are left.
- **Fetching stamps for every slab** gained 4% with wide bounds, and lost 3% without.
- **Profile-guided optimisation** saved 4 to 5% of the instructions. A profile in the tree would have to be kept current, so it was left out.
- **Jumping straight to the slab's newest partner.** That left out the tests that keep a partner out of a skew window, and the oracle refused it.
  The same run showed a real fault: an opening was not matched with the other side's event of equal label, if that had been swept before it arrived.

## What is left

With a flush of 5 ms, an event's 2,150 instructions are about 370 to decode it, 180 for its label and key, 450 for its share of the frame's clocks and bookkeeping,
500 for the visits of three pairs, 250 for the join, and 300 for violations. The aim allows about 600.

No one change gets there. Columns of fixed width on the wire would save about a tenth. Joining once for each process, and waking a pair only at a match, would save about a fifth.
The prototype is quick because it has none of the rules on clocks, and a second judge for plain events would repeat the rules for violations.
