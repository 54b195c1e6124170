# Raising the peak: routine turns, checkpoints and garbage

This follows [what limits the peak](peak-limits.md). That study had profiled only clusters that were behind, and blamed a starved worker.
**On two cores the pool was not the limit. A stall puts a cluster behind, and behind it is slower than on time.**

All clusters ran `skewmon bench --profile peak --ramp --duration 6s --towers N`, where a tower makes 2,000 changes a second. They had a virtual machine of 32 AMD EPYC cores,
on a shared host. Replays are `experiments/replay` of a node's log, on a busy machine whose figures vary twofold. Each figure is one run.

## How we knew

With 2,000 towers, three nodes of two cores applied 4.24M events a second, more than was offered, and still stayed 800 ms behind. We then logged every job of over 20 ms, and every collection:

- A checkpoint came every 0.7 s, and every 0.3 s at 10M a second. Capturing took 4 to 6% of the time.
- The collector ran every 0.3 to 0.8 s, for 70 to 110 ms. The log itself is only 10 bytes an event.
- Pairs' turns were 30% of `BenchmarkTowers/peak`. By our count a pair has ten a second, and one of those finds anything.

| Crude trial, after the first five changes below | p99 in ms, 2,200 towers | 2,400 | 2,700 |
|---|---|---|---|
| None | 1,317 (the machine's first run) | 114 | 702 |
| Two spare threads at all times | 100 | 155 | 838 |
| No checkpoints | 75 | | 168 |
| `GOGC=400` | 59, in 1.4 GB | | 3,027, in 2 GB |

## The roofline

A replay on one core takes 110 ns an event at best, with frames of 21 events. Two cores would then judge 18M a second. The same log took 312 ns of the live node's judge,
whose caches the sockets, the log and the load's 4 to 15 cores share. At 5.4M a second a node takes 255 ns an event in all, and it saturates at about 1.7 cores, so about 6.5M is its limit.

## What each change gained alone

| Change | Measure | Before | After |
|---|---|---|---|
| A pair that has slept leaps to its newest chunks | Replay of 15M events, s | 1.94, 1.85, 2.26 | 1.63, 1.73, 1.88 |
| | Its turns, s | 0.56 | 0.21 |
| | p99 with 2,000 towers, ms | 1,020 | 110 |
| | With 1,500 and `--network` | 98 | 86 |
| | Millions a second, with 2,600; 3,200 | 4.59; 4.09 | 4.89; 4.48 |
| A checkpoint copies keys and arrivals as whole words | Capture for 1,200 towers, ms | 5.6 to 27 | 2.9 to 8.4, for 30% more bytes |
| The pool captures it | The same, on two busy cores | | 3.1 to 21: no gain shown |
| The pool refreshes lanes, and fetches ahead | Refreshing on one core, s | 0.27, 0.16 | 0.13, 0.17 |
| Tracks by handle, a varint reader without pointer stores, fetching ahead | Share of `Apply` outside the pool | 19% | 16% |
| Spare chunks stay for a second | The judge's garbage for 10M events, MB | 52 | 31 |
| Work must repay a checkpoint before bytes call for one | Share of the time, with 2,700 towers | 1.8 to 2.7% | 0.8% |
| Spare workers stay between bursts, and lanes are shared finely | Replay of 10.6M events on 2 cores, s | 0.93, 1.15, 1.55 | 0.83, 0.93, 1.07 |
| | On 4 | 1.05, 1.11, 1.15 | 0.60, 1.02, 1.09 |
| | On 8 | 1.09, 1.17, 1.20 | 0.64, 0.96, 1.02, for up to a third more CPU |

Fetching ahead the chunks that a tick drops, which was 11% of the serial work, was not timed alone.

**The leap.** A sleeping pair is woken at each new chunk of either side. It then searched cold keys, 128 at a time, although the screen had joined them all. Now the older chunk counts only by its outline and
its last odd event. The first version lost 3% of the time that is clear by measurement, in one of 100 seeds of the test of sleep: a vague clock in the older chunk counted against the next span.
So a leap must confirm epsilon, unless the span is already unmeasured, and the pair then opens an ordinary slab.

**Spares.** Towers that start together fill their chunks together. There was room for about 700 spare ones, and the rest were made again four times a second.

## Together

One build, with all these changes reverted and with them in, run alternately. No verdict was missed, wrong or uncertain. **A p99 under 100 ms is shown at 4M a second, and not at 4.8M.**

| p99 in ms | Without | With |
|---|---|---|
| 2,000 towers | 134 | 69 |
| 2,400 | 843, 1,148, 249 | 116, 1,126, 120 |
| 2,700 | 2,185 | 1,482 |
| 1,700 with `--network` | 133 | 132 |
| `tidewell`, on 12 cores of a busy machine | 53, 85, 53 | 55, 60, 68 |

At the peak a node took 12 to 122 MB more, and at the model load none. The cluster that is behind is no quicker than before, at 4.1 to 4.4M a second.
Another sitting kept up with 2,700 towers, at 128 ms. While the host was taking time from that machine, nodes applied only 3.5M. A build without the last three changes then fell 10 s behind
with 1,900 towers and `--network`, so that 11,406 violations counted as missed.

## What failed

| Idea | Result |
|---|---|
| Keep an idle lane for 500 ms more, so that late frames find it | Turns fell from 4.7 to 3.2 s in six replays of an overloaded log, and the screen rose from 1.2 to 2.4. No gain in all. |
| Screen runs of any length | 1.80 to 2.37 s against 2.05 to 2.46, and the slabs' joins hardly fell. Within the noise. |
| No lanes at all while frames are late | 2.05 to 3.60 s against 2.35 to 3.36. It would also take lanes away after each short failover. |
| Two spare threads | No clear gain, as above. |
| One shard on large nodes | With 4,000 towers on three nodes of four cores, one shard applied 7.5M a second and fell behind. Two kept up with the 8M, at a p99 of 147 and 161 ms. One node of eight cores applied 7.4M with one shard (6.5M before the last three changes), and held 10M at 59 ms with four. The default stays. |

Parsing the next entry during this one was not built. It is 6 of the 34 serial ns an event, and on two cores it would save no work.
The load generator was left alone too. On 24 cores it offers 10M a second, 3 to 30 ms late at p99. Its profile is flat cache misses.

## What is left

With 2,700 towers, on time:

| Stage | ns an event |
|---|---|
| Decode, label and classify | 74 |
| The screen's joins; refreshing | 30; 7 |
| Pairs' turns | 30 |
| The applier alone | 25 |
| Allocating and collecting, partly within the above | 18 |
| Messages between nodes; the ledger; the log; sockets; subscribers | 14; 11; 10; 8; 6 |

1. **Decoding writes some 65 bytes an event to cold memory,** of which a calm pair reads 8. The ledger unpacks the same frames into warm memory in about 19 ns.
2. **Behind is dearer than on time.** Turns take twice the share, since lanes come and go and bounds are wider. A load that starts at once, without `--ramp`, was still over a second behind after 12 s with 2,200 towers.
3. **One shard gains little past four cores.** An entry has at most 256 KB, so a burst is too short. On eight cores 43% of `Apply` is serial, and the workers spin for half of their time.
