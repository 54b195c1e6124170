# Lists in states, and an index on their elements

A worker with 500 etcd locks had to report each as a process. Twenty of them then wrote 150 GB a day while idle, and one death left 5.1M predicates waiting.
A list makes that 20 processes and 190 pairs. But a state is whole, so every handover is a new state of 9 KB, and nothing in the judge could tell two lists apart without comparing them.

Figures are from a machine that other work kept busy. One core's timings varied twofold there.

## On disk

| Option | Result |
|---|---|
| Write every state whole | Not built: 4,000 × 9 KB is 36 MB/s. |
| `put` and `delete` in events | Not built. Every client, the JSON form, exports and resends would need a second kind of state. |
| **A delta of bytes inside the frame** | Chosen. Under 60 bytes a change, and nothing outside the codec knows. It rides in the notes, which plain frames lack. |

A delta's cost is memory: a chunk holds its states whole. So a key frame follows each MiB that the edits make, and a decoder refuses twice that.
`bench --profile locks` writes 540 to 560 bytes a state, of which about a third is the 40 violations a second, since each quotes both lists.

Heartbeats never held a state, but each chunk's memo does, and an idle process starts a chunk every 128 frames or 8 s. That alone would be 2 GB a day or more.
Leaving the state out of the memo would have touched expiry, copies between shards and backtests. History stores a long memo as a delta instead, from a base of the same epoch.

| Idle, 20 workers with 500 keys | GB a day |
|---|---|
| A heartbeat each second | 0.53, as with one key each |
| Each 500 ms | 0.74 |
| At every flush, which is the Go SDK's default | **12.6**, against 10.9 with one key each |

The aim of 1 GB is thus missed by default, through the heartbeats themselves. They were left alone, since a verdict on an idle process waits for its next one.

## Finding the pairs

Without an index all lists have one class, and every two overlapping intervals are evaluated. `BenchmarkLists`, on one core:

| ns an interval | Without | With |
|---|---|---|
| 600 towers with three channels (the plain rule took 270) | 8,300 | 665 |
| 20 workers with 500 keys on average | 1,040,000 | 44,000 |

| Option | Result |
|---|---|
| A Bloom filter of 64 bits for each state | Not built: two lists of three would meet one time in seven. |
| Each element as a class of 15 bits | Not built: two lists of 500 would always meet. |
| **Up to four hashes of 16 bits in a word**, joined through a table of bitmaps | Chosen for short lists. Keys keep their eight bytes, so plain rules pay nothing. |
| **Sorted hashes, compared by what changed** since two lists were last disjoint | Chosen for long ones. That memory is only a cache, and work is charged without it. |
| Filing each interval of a group under each element | Not built: 2M entries a second. |
| **Filing each element for as long as it is held** | Chosen. A holding takes the widest bounds of its intervals, so it rules out no more than they would. |

cel-go's `sets` functions compare every two items and round large ints. Its declarations stay, with hashed and exact bodies, as for `in`.

## On three nodes of two cores

p99 in ms at 1.2M/s, in runs of 6 or 7 s that took turns. No verdict of these runs was wrong, missed or uncertain.

| Build | `--rule channel` | `--rule lists` |
|---|---|---|
| The first with an index; lists under the profiler | 80 | 458 |
| Short lists read in fewer steps | 51, 26, 38, 61, 94, 50 | 34, 39, 90, 69, 414, 49 |
| The last | 48, 45, 44 | 62, 68, 312 |
| The last, with `--network` | 78, 88 | 245, 96 |

The medians of the nine pairs over loopback are 48 and 68 ms, which is 1.4 times. But lists had runs of several hundred ms, with cores to spare, and the cause is not known.
Six more runs of the last build, made to catch one, took 46 to 60 ms. Lists write 21 bytes an interval against 13, on a disk that others shared. Two earlier pairs, in which the machine could not make either load, took 0.5 and 3.5 s against 10 and 9 s.

`--profile locks` had a p99 of 13 and 14 ms, of 26 ms with `--network`, and of 15 ms with `--talk 0`. Without stamps nearly half the handovers are `possible` violations, and a state then costs 7 KB of disk.
`check` took 456,000 events a second with lists and 757,000 without, on two cores.

## What went wrong

- One more `case` in the decoder's check of short values stopped its inlining. Frames with text or several fields took 1.6 times as long, and the model load, with its one integer, did not show it. Shapes with lists now have their own loop.
- A node frozen for 30 s under `locks` took 1.1 to 1.4 GB, since the cache counted chunks and not bytes. A cap of 8 MiB for each process gave 0.7 GB, but left 77 verdicts over 10 s late.
  A cache weighed in bytes gave 0.6 GB, and left 225 to 433 late. The guess that hashing 500 keys for each state was cheap enough held only for live events. With only the changed items hashed and sorted, one run had none late, in 0.5 GB.
- With `--network`, the first runs of `--rule lists` did not count, as the towers ran 70 to 80 ms late. The referee had fallen back on a full JSON decoder.

## Left as it is

- The earlier releases' judges share the matcher, so states without lists keep their classes and costs, and the index has its own entry point. One thing differs: a loop over a field now compiles.
  If the first release saved such a rule, a replay gives CEL's error for it, and not the refusal's.

## An independent test

**`wrong from` in `group-ends`, seeds 1137 and 3001, was the audit's mistake.** In 1137, shrunk, a process ends at 0.43 ms and returns at 0.92 ms, by its own readings. Before the return is saved, its partner opens a state at 5.33 ms.
That is within epsilon of the end, so the match is published. The partner's clock is known to be 1.06 ms slow, which dates it 6.39 ms. The new run's violation must follow it, and is 4.6 ms after its true start.
The audit held that corrected time to a limit on readings. Allowing another epsilon everywhere would have been weaker. It now compares the two readings, and only where the first verdict cites an earlier run and is rightly dated itself.

**Lists near the limit.** Six processes held 4,200 keys in 130 KB each, on three nodes with `--retain 10s`, for 100 s on one shard and on three. One never changed its state, and all nodes were killed twice.
No violation was missed, false or uncertain. `state`, `explain` and its exported trace still had the idle list after its event had expired.
