# What it costs to add a frame

## The problem

A low delay needs flushes of 2 to 5 ms, so frames of 4 to 10 events. Adding one of 7 events took 1.4 to 1.8 µs, and one of 21 only 2.2 to 2.4. Most of that is the frame's own cost.

**The first guess was cache misses, and it was wrong.** A frame touches about 70 cache lines. But 49 towers, whose state fits in the cache, took 1.23 to 1.27 µs a frame
where 600 took 1.35 to 1.41. [Counting](instructions.md) showed 8,100 instructions a frame, besides 2,500 for decoding. No function had more than a seventh.

The roofline is a prototype with one bound for each process and no doubts: 250 ns a frame and 24 ns an event, with the join.

## One form of an event, or two

A trial kept a second, smaller copy of each calm process's events, and built no chunks while it stayed calm. That step took its gain from 1.4 times to 1.85.
It allowed states of two bytes and eight senders. In real nodes only 35 to 70% of frames avoided their chunks, and one poor measurement in 200 undid most of the gain
until it was handled apart. Checkpoints would have had to hold which form each process was in.

So the chunk stays the only form, and the way to it is shorter. A smaller `Point` was not tried: its fields are read in over a hundred places, and misses were the smaller part.
**This gives up speed on the calmest loads.** See the last table.

## What each change gained

Instructions a frame of 7 events, without decoding. The rows come from counts by function, on `prompt` or `brisk`.

| Change | Before | After |
|---|---|---|
| The steps that run on one core. The worker that saved a frame says whether any has work, and only processes in a group are absorbed. | 1,440 | 700 to 800 |
| A steady frame's first event takes the loop of the others, which also finds the drag. Readings that rise need no search for a peak. | About 1,800 | About 1,150 |
| A clock is included in the chunk's outline in place | 370 | 240 |
| A measurement that is as usual skips the steps of the belief that then do nothing | | 360 fewer |
| All of these, and prefetching that is inlined | 8,120 | 5,360 |
| The same, for a frame of 80 events on `peak` | 18,670 | 13,700 |

States of over five bytes got a loop of their own, which saves 160 instructions an event.

The whole of `AddAll`, with the same decoder, in ns a frame. These are three alternating runs on a busy machine.

| Load | Before | After |
|---|---|---|
| `brisk` | 1,407, 1,691, 1,839 | 1,094, 971, 1,307 |
| `tidewell` | 2,180, 2,180, 2,408 | 1,668, 1,237, 1,960 |
| The same with strings | 2,726, 2,860, 4,282 | 1,650, 2,243, 2,808 |
| `peak` | 4,013, 4,836, 6,537 | 3,294, 4,627, 5,507 |

**The short path for clocks gained far less than hoped:** 4% of a frame's instructions, and 5 to 11% of its time on `brisk`. Even a good clock's bounds differ in each frame, so most of the belief's
work remains. It repeats some logic, so a test compares both paths field by field, on clocks that go wrong at random. It has passed on 2 million frames.

## What failed

- One loop for checking and writing points first took 65 instructions an event, no fewer than the two that it replaced. The compiler worked out four fields' addresses early, and spilled them. One store for the four made it 50.
- Reading a state's bytes with `encoding/binary` is not allowed in the judge, which imports nothing that does I/O.

## A difference that the test found

It is as old as the loop for usual events. A frame **without** bounds may come from a clock that has stepped, and whose place is still known well. If that frame ends
with a usual event, the loop skips `mended`, which weighs the frame's arrival.

An independent test showed that this gave lasting doubt. A clock lost its bounds, stepped 8 ms back, and gained 1 ms a second. With heartbeats its pair was clear again after 2.8 s. With a state at the end of every frame, the doubt never ended.
A wrong `clear` was sought too, with a step forward that only the skipped frames showed, and did not appear.

Such a frame's last event now takes the long way, which costs other frames one comparison. The test of both paths now covers frames without bounds. It failed at its sixth seed, and passes all 200.

## Where the whole judge stands

`BenchmarkTowers`, ns an interval, three alternating runs on a quiet machine. "Now" includes the new frames, [the walks](walking-by-frames.md) and sleeping pairs. Both pay for the benchmark's own copy of each frame, about 5 to 10%.

| Load | Third release | Now | Gain of the medians |
|---|---|---|---|
| `tidewell` | 396, 419, 419 | 380, 314, 337 | 1.2 |
| `network` | 569, 615, 717 | 521, 503, 672 | 1.2 |
| `prompt` | 885, 843, 803 | 716, 750, 703 | 1.2 |
| `peak` | 185, 188, 190 | 153, 154, 141 | 1.2 |
| `hubs` | 964, 838, 996 | 541, 547, 541 | 1.8 |
| `skewed` | 7,146, 6,661, 6,860 | 3,221, 3,957, 3,324 | 2.1 |

The aim was 3 times, and is missed. Adding frames is still a third of the judge on `tidewell` and `peak`, and decoding is a third of that. An event costs about 50 instructions for its point and 50 for its key.
The next step would be a decoder that writes both itself, into a smaller point.
