# Catching up within ten seconds

P3 was missed by up to 30 s for pairs with a hub, and for pairs of an HTTP sender and a tower. This is the shortest case:

```sh
echo '{"schedule":[{"rest":"4s","faults":[{"kind":"lose-acks","hold":"2.754s"},{"kind":"cut-off","process":189,"hold":"8.45s"}]}]}' > s.json
skewmon verify --schedule s.json --seed 520601 --towers 300 --rate 2000 --keep-going --history-mb 0
```

Figures are from 12 cores of a shared 32-core EPYC virtual machine, whose other cores were busy. The three nodes, the load and the checker shared those 12.
Live runs differ too much to compare small changes. So we kept nodes' logs and applied them again with [`experiments/replay`](../../experiments/replay/main.go), variants side by side on three cores each.

## What the time went on

We had blamed reading history back, from one profile. Over a whole replay that was 7 to 12%, and walks were half. Counting them showed five faults.

| Fault | How we knew |
|---|---|
| An outage leaves coarse bounds, so every match within epsilon needs a walk, and nearly all end in "ordered". | 400,000 such walks a second. One hub pair judged 2 ms of events in each second, and was 40 s late on idle cores. |
| A walk touches 60 to 150 processes once each, and each touch missed every cache and took a lock. | 0.5 to 1 µs a step |
| A predicate that was behind got one quantum a tick, however busy the log. | A hub pair fell 11 s behind at 30,000 changes a second. |
| One cut-off relay stops 1,040 of 1,100 pairs for 5 s. They then stand at many different times, and a hub's chunks did not fit. | 139,000 chunks were read back in one replay of 45 s. |
| That burst counted as an overload, and stopped ingestion. | Senders were then 8 to 23 s late, which outlasted the burst. |

## Walks

CPU seconds are for 45 s of one log. Each row is a side-by-side run of its own.

| Option | Before | After | Kept |
|---|---|---|---|
| A pair remembers the newest chain of messages each way, which orders all earlier ends before all later starts | 51.6 | 38.4 | Yes. A test's dense burst takes 2 steps, not 29. |
| Find chunks without a lock, and fetch several stretches' last events together | 69.7 | 62.0 | The first half |
| A hub's chunk notes the HLC of each stamp once it is looked up | 62.0 | 82.4, in the next run | No. Most stamps that a walk meets were not a hub's, and the notes made chunks larger. |
| Gather the stamps of 16 stretches, and read their events together | 58.4 | 51.0 | Yes |
| Each walker remembers every process's last chunk | 37.1, 34.3 | 35.6, 35.5 | No |
| A skip that stopped early looks less far next time | 37.3, 35.0 | 37.1, 34.3 | No |

## Reading history back

| Option | Chunks read | Kept |
|---|---|---|
| Drop the limit of 16 chunks a process in a full cache, and raise a hub's | 98,617 to 52,050 | Yes, with 256 for a hub and one limit for the whole store |
| Laps of 67 ms, not 268 | 46,331 to 26,651 | Yes |
| While many pairs wait for a relay, hold 384 MB of the chunks that they will need ([patch](../../experiments/detector/README.md)) | 20,021 to 26,324 | No. The postponed pairs held the oldest seconds, and the rest had less room. |
| A turn lasts a whole lap, and only the oldest laps go on | 19,924 to 18,697 | Yes. It also keeps a pair with long walks in step. |

Longer turns had a side effect, which `paused` showed. Each tick with many loads made the cache keep all chunks 200 ms longer, and in a catch-up ticks follow at once.
So one tower's return made it keep five seconds of all 600.

| Tried | MB more while catching up on a 30 s pause |
|---|---|
| Before the longer turns | 82, none, 45 |
| With them | 432, 449, 412 |
| First guess: too many chunks of each process. Keep four seconds of each. | 359, 95, 381 |
| Second guess: the step was too large. Always 200 ms. | 424, 708, 447; the first two on a contended host |
| The time grows with the time that the loads have lasted (kept) | 100, 192, 83 |

The shortest case took 9.6, 8.3 and 7.8 s with the last, and 9.4 and 12.1 s with the one before.

## Sharing the node

A tick now gives those that are behind about 16 quanta of time. Ingestion is held back only while their lag grows.

| Code | Slowest violation in each run, s | Changes refused, millions |
|---|---|---|
| Before | 14.3, 40.1, 19.2 | 1.8, not noted, 2.3 |
| With the changes above, and ingestion held while many are behind | 12.1, 8.4, 9.2, 14.1, 12.3, 10.1, 8.4 | 0.4 to 2.1 |
| Never held | 10.9, 7.4, 7.5 | 0.2 to 0.9 |
| Held while the lag grows | 10.6, 9.7, 7.8 | 1.0 in the first |

Never holding would let an overload pile up saved but unjudged.

| Other episodes | Before | After |
|---|---|---|
| A blackout after a step of 8 h, 300,000 a second, uneven, 8 cores | 40 s | 3.8 s |
| An overload at 30,000 a second, uneven, 4 cores | 8.3 s | 0.6 s |
| A step of 8 h, then a cut-off with the leader delayed by 40 ms, 600,000 a second | 13.7 s | 7.0 s |
| Seed 530702 for 5 min, and for 150 s with only the six hardest kinds of fault | 40 s in 20 min | 6.7 s, 7.1 s. The first run's load reached only 212,000 a second. |
| Seed 530703 for 5 min, and for 100 s of overloads, cut-offs and blackouts, on 4 cores | 20.9 s in 20 min on 6 | 6.1 s, 9.3 s |
| Four episodes of the shortest case's faults, one with the leader isolated | 13.3 s | 7.6, 7.5, 3.1 and 7.5 s |
| A cut-off at 1.2M a second on 12 cores, which that load alone filled | 16.9 s | 15.5 s, and 25 and 44 s in a longer run |

The first three and the 5-minute runs came before the last change. `BenchmarkTowers` is unchanged within its noise, but `loose` and `unbounded` were about 40% quicker in one run.
`skewmon bench` could not compare the two: on this host its generator ran up to 12 s late with either.

## What remains

The shortest case still misses 10 s on some runs. A pair waits 5 s for the relay, as it must, and eight seconds of events then come due at once.
They take 10 to 18 s of a core on each node, and the load alone uses four fifths of the 12 cores.

| Not built | Why |
|---|---|
| A pair that waits judges later time meanwhile, and queues its verdicts | It would move about three quarters of the burst into the wait, and is the next thing to try. Half a million verdicts would be in memory and in checkpoints, and the spans and folds after an undecided pair depend on it. |
| The same by guessing that the relay stays away, and going back if it comes | The last 5 s are then always judged twice. |
| Search forwards from the earlier event, or skip processes that never exchanged a stamp | Neither sees an unsaved relay, which may have heard anyone. |
| Stop a walk at the first unsaved stamp | A pair that saved events already prove would wait. |

## Misses in the first release

| When | What happens | Seen |
|---|---|---|
| A relay near a hub is cut off for over 5 s while acknowledgements are lost | Nearly all pairs wait for it, and their backlog comes due at once. | 9.0 to 14.2 s at 480,000 changes a second, uneven, on 12 busy cores |
| All nodes were down, or the load leaves little [spare capacity](../../docs/failures.md#working-off-a-backlog) | Most verdicts are late. | 11.4 s at 30,000 on nine nodes that share 6 cores; 32 s at 600,000 on separate machines, after a clock stepped 8 h ahead; over 40 s at 1.2M on 14 cores |
