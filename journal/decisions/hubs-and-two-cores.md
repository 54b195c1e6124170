# Hubs, and the judge on two cores

## The problem

With `--network`, a node takes 1.3 cores, so its pacer keeps a flush of 20 or 30 ms. Just over half of that is the state machine. The aim was to save enough for a flush of 10 or 15.
**That was missed. Applying a log takes 3% less on `tidewell` and 8% less on `uneven`,** which by estimate is 1.5 and 4.5% of a node.

## How it was measured

Two real nodes' logs were [replayed](../../experiments/replay), by [Cachegrind](instructions.md) and [side by side on one core](cost-of-a-candidate.md).
Counts are of 3.8 and 5.1 million events, with reading the log. Times are ms in `Apply`, on three cores of a busy AMD EPYC machine. Only those in the same place of a column can be compared.

| Build | `tidewell`: instructions, M | Misses, M | ms | `uneven`: instructions, M | Misses, M | ms |
|---|---|---|---|---|---|---|
| 2b82dd9b | 9,475 | 48.4 | 3,473; 4,501; 4,580 | 11,513 | 75.9 | 6,608; 6,297; 7,582 |
| d2ffa4be, with crossed changes and the other fixes since | 9,763 | 48.9 | 3,576; 4,520; 4,655 | 11,662 | 76.7 | 6,777; 6,278; 7,617 |
| With the changes below | 9,811 | 47.7 | 3,433; 4,434; 4,538 | 11,173 | 67.7 | 5,959; 5,799; 7,258 |

So the fixes had cost 1 to 2% of the time. The last two builds give the same counts of each kind of verdict.

## What was kept

| Change, by itself | `tidewell` | `uneven` |
|---|---|---|
| A chunk with over 16 senders finds one by a column of hashes | 16M more instructions | 450M fewer |
| A track bounds the leads of its chains. A hub has hundreds within epsilon, which were read twice a frame on one core. | 0.8M fewer misses | 7M fewer, and 300M fewer instructions |
| A predicate knows without its name whether it is belated, and the serial steps fetch only what they read | 0.2M fewer misses | The same |
| A walk reads two lines of a track, not three, and fetches them for all of a stretch's senders at once | 95M more instructions. Walks took 1,518 ms, and then 1,502. | 280M more. 2,089, and then 1,963. |

## Two workers are hardly quicker than one

A replay on one core takes 0.35 to 0.45 s for a second of `tidewell`, and a live node's two workers take 0.68. I blamed lines that move between their cores.
Two short runs seemed to prove it: with each part of a burst tied to a core, p99 was 54 and 57 ms against 68 and 92. **That was noise.**

Variants then took turns every 240 ms within one run, at a fixed flush, with 60 to 93 spells of a node each. Figures are the median and the mean.

| Variant | `tidewell` at 30 ms: cores | Share of the time in `Apply` | `uneven` at 20 ms: cores | In `Apply` |
|---|---|---|---|---|
| Before | 1.30, 1.30 | 0.53, 0.53 | 1.31, 1.34 | 0.58, 0.60 |
| Frames are shared by their rank in the burst, as lanes and turns are | 1.27, 1.28 | 0.51, 0.52 | | |
| That, and others' tasks are taken from the end. **Kept.** | | | 1.30, 1.33 | 0.55, 0.59 |
| Rank, and a worker's part is chosen by `getcpu` | 1.27, 1.28 | 0.51, 0.52 | | |
| All three | 1.29, 1.27 | 0.51, 0.51 | 1.29, 1.32 | 0.55, 0.59 |
| All three, with an eighth of the spinning | | | 1.30, 1.34 | 0.60, 0.62 |
| Rank and `getcpu`, working from both ends to the middle | 1.28, 1.28 | 0.52, 0.53 | | |
| One worker | 1.22, 1.22 | 0.62, 0.63 | | |

The gain is near the noise. One worker alone takes 0.62 too, so the gap to a replay is not from sharing. I suspect that sockets and the log empty its caches and take its core, but did not show it.
A third such run fell seconds behind, and was lost.

## End to end

These runs, on 12 cores, **settle nothing**: the machine was so busy that the towers were 15 to 180 ms late. Nothing was missed or wrong, and both builds flushed every 30 to 40 ms.

| p99, ms | Before | After |
|---|---|---|
| `tidewell --network` | 116, 150, 112 | 119, 203, 128 |
| `uneven --network` | 227, 186, 113 | 151, 121, 127 |

## What failed

The first two are in [experiments/fewer-turns](../../experiments/fewer-turns).

| Option | Outcome |
|---|---|
| Waking a pair 50 ms after a chunk begins, not at each. On `uneven`, 56,000 of 85,000 turns have no stop, mostly for that reason. | Turns took 7,986 ms, and then 8,340. On `tidewell`, no change. A slab leaps only one chunk, so the pair opens the others anyway. |
| Fetching only the HLC of a sender's event, until the rest is needed | Walks took 3% less on `uneven`, and 5% more on `tidewell` |
| An index of verdicts for narrow readers | Not built. Passing over others' verdicts is 0.4% of the nodes' CPU. Delivery is 6%, of which writes, Snappy and JSON are about one each. |

## What is left

Under `tidewell --network`, turns are 22% of a node, with walks at 5. The screen is 12%, cues 10% and adding frames 10%. No line of the judge but a prefetch has over half a percent.
One turn in ten, and a quarter of the walks' steps, end in a wait for a relay and are done again.
