# Traffic that the new judge handled badly

The new judge had been tuned to the model load. So each kind of rule and profile was timed against bc6d8532, and the worst gap mended first.
All runs are `skewmon bench --ramp --warmup 2s`, for 3 or 4 s with fresh seeds, in three turns on a 32-vCPU machine that ran nothing else. That is short, so a p99 can move by half between turns. No verdict was wrong.

## The survey

This is 1f30fdab, with 300 towers unless it says otherwise, and three clusters side by side.

| Load | p99 ms | bc6d8532 | MB a node | bc6d8532 |
|---|---|---|---|---|
| `channel` | 22, 19, 22 | 37, 25, 21 | 324 | 223 |
| `lasting` | 30, 32, 28 | 55, 25, 38 | 337 | 238 |
| `lasting`, 60 towers on 3 channels | 5,247, 1,968, 3,701 | 4,194, 3,473, 3,314 | 448 | 210 |
| `lists` | 28, 42, 36 | 41, 30, 42 | 343 | 263 |
| `distance` | 24, 18, 18 | 19, 17, 17 | 305 | 230 |
| `pairs`, 150 towers | 19, 20, 22 | 28, 25, 26 | 302 | 248 |
| `at-least` | 22, 21, 23 | 46, 39, 27 | 320 | 230 |
| `at-least --network` | 497, 78, 56 | 362, 139, 122 | 346 | 250 |
| `sum` | 33, 22, 23 | 57, 23, 26 | 320 | 230 |
| `storm` | 132, 128, 128 | 131, 118, 124 | 310 | 243 |
| **`paused`** | **Two cut off 4 and 5 s behind, and 4,440** | 30, 25, 23 | 516 | 277 |
| `uneven` | 27, 22, 41 | 34, 26, 50 | 332 | 231 |
| `churn`, at its own size | 126, 114, 120 | 273, 280, 443 | 435 | 551 |
| `locks`, at its own size | 45, 32, 22 | 12, 19, 13 | 307 | 244 |
| `check`, M events a second | 1.30, 1.44, 1.41 | 1.53, 1.53, 1.52 | 462 | 794 |

Memory is the median of three. Both judges fall behind under `lasting` on three channels, whose 120,000 verdicts a second do not fold.

## At the model load

One cluster at a time, with 600 towers. These builds have other changes of the same day too. The first came after [the cure for `paused`](../bugs/wide-bounds-stall-all-rule.md), and the second after steps 1 and 2 below, and the lists' change.

| p99 ms | First build | bc6d8532 | Second build | bc6d8532 |
|---|---|---|---|---|
| `paused` | 69, 48, 37 | 123, 34, 28 | | |
| `lasting` | 37, 38, 36 | 41, 42, 24 | | |
| `lists` | 66, 57, 44 | 43, 50, 30 | 41, 82†, 108† | 60, 50, 38 |
| `storm` | **15,311, over 10,000**, 142 | 133, 125, 125 | 159, 151, 162†, and **three over 6,000**† | 419, 125, 150 |
| `locks` | | | 18, 30†, 18† | 11, 11, 11 |
| `check`, M events a second | | | 1.95, 1.51†, 1.55† | 2.11, 1.53, 1.49 |
| `idle`, cores and MB | | | 1.0 and 1,303; two cut off | 1.1 and 1,097; one cut off; 1.1 and 1,114 |

In turns marked † the host withheld 5 to 12 s of CPU time, against up to 3 s for bc6d8532. `idle` needed more than the 17 s that a run was given.

## A storm could tip the nodes over

Its steady cost was that of the model load, about 520 ns an event. But in a failed run most time went to draining lines' queues. Once one candidate waits for a relay that is a little behind, no fold can take in what follows it.
All of that was found, kept and tried, which put the relays further behind. A log of 150 towers on starved cores was replayed, once for each row, on a busy machine:

| Step, each on top of the last | Seconds of work | Largest checkpoint |
|---|---|---|
| Before | 4.7 | 47 MB |
| 1. Wait for no proof within an open fold | No change: relays were then waited for instead | 47 MB |
| 2. A storm's time stays so for pairs that lag. They had published each violation singly. | 3.0 to 4.7, and 21% fewer verdicts | 47 MB |
| Not kept: pass over a waiting candidate whose time is violated anyway, and try a label's overlap first | No gain: the overlaps themselves waited | 43 MB |
| 3. **An edge rests behind a candidate that waits,** for up to 2 s of events, and then leaps | **1.1** | **2 MB** |

With step 3, nine runs of `storm` at the model load all kept up, with a p99 of 147 to 167 ms and 427 to 452 MB. In turn with them bc6d8532 had 411, 409 and 158 ms, and 341 to 421 MB.

The first guess was that the new yielding of visits had broken the leaps. No visit yielded at all. A group `over: pairs` does not rest, and so keeps this weakness.
The patch that was not kept is in [experiments](../../experiments/storm-pass-over).

## Smaller gains

| Change | Before | After |
|---|---|---|
| Lists: compare a few items directly, and fill the table only for many. `BenchmarkTowers/lists` and `farlists`, ns an event. | 1,043; 1,486 | 823; 1,201 |
| A count of 48 at its threshold of 24: test a choice against its anchor first, and hash a shorter key. µs an event. | 517 | 100 |

Both are single runs on a busy machine.

## Lists and `for`, once more

Commit 8b747daa took three turns with bc6d8532 at the model load, each of `--ramp --warmup 3s --duration 4s`, one cluster at a time. The host withheld under 1 s of CPU time in a turn. Every run counts, with nothing missed, wrong or uncertain.

| ms | p50 | p99 | MB | bc6d8532: p50 | p99 | MB |
|---|---|---|---|---|---|---|
| `lists` | 40, 52, 42 | **69, 87, 72** | 365 to 389 | 27, 23, 24 | 55, 41, 40 | 355 to 377 |
| `lasting` | 24, 25, 20 | 44, 44, 39 | 371 to 377 | 18, 18, 19 | 34, 33, 37 | 330 to 340 |
| `tidewell` | 17, 18, 15 | 32, 42, 30 | 347 to 350 | 17, 18, 18 | 29, 34, 33 | 337 to 352 |

The p99 of 1,096 did not come again, but the gap is real: `lists` takes 1.8 times as long as on bc6d8532, and `lasting` 1.3 times, and neither's range meets that release's. The median is as much worse, so it is no rare stall. Nothing was profiled.

At the earlier e0ad1bba, with two loads at a time, `lasting` gave 67, 82 and 47 against 48, 35 and 31, and `storm` 155, 151 and 147 against 130, 129 and 129.

## What stands in the way

- **`lists` is now the worst gap.** In those last turns its p99 was 1,096, 75 and 73 ms, against 35, 43 and 52, on a host that withheld little. That is worse than before its change, and the cause is not known: other changes came between.
  In the judge alone it costs 2.5 times the plain rule. Before the change, reading the items of each state was 15% of it.
- `locks` is half as slow again as bc6d8532, and was not profiled. Nor was `idle`, which takes 200 MB more.
- A pair under `for` compares each finding with each tip, so a burst there costs as the square of its violations.
- A count at its threshold seeks a proof pair by pair for each start.
- [Nothing bounds the pairs of a group that all match](../bugs/all-pairs-match-at-once.md).
