# The delay between machines

At half the model load, verdicts between machines had a p99 of 138 to 285 ms, over links of 1.3 ms. This follows that delay, apart from the judge.
Current figures are in [docs/performance.md](../../docs/performance.md).

**How far to trust these.** There were two sets of three 4-core virtual machines and one of 8 cores for the towers. Packets pass through tunnels that use those cores, and the
hosts were shared: the first load machine lost 13% of its time to its host. Two identical runs in a row gave a p99 of 70 and 110 ms. So where a change allowed it,
variants were switched every 0.7 s within one run, on all machines at once, and each violation counted for the variant under which it began. *Typical p99* is the median of about ten such spells.
The rest are single runs. The judge could not hold the full load on these machines, so most runs have 600 towers at a quarter or half of the rate. That keeps the packets and frames.

## The floor

A verdict needs both towers' frames, and those of any relay. So its tail is the slowest of several frames, and a step that delays one frame in a hundred sets the p99.

| Stage | Floor, from a round trip of 1.3 ms and a sync of 0.7 | Before, 600 connections | After, p50 / p99 ms | After, 50 towers a connection |
|---|---|---|---|---|
| The flush interval | 60,000 packets a second is what one load machine's tunnel carried: 10 ms | 20 to 30, stretched by the SDK | 15 to 20 | 7 to 15 |
| The SDK's turn to write, and the trip | 0.7 | | 2 / 5, and 2 / 6 | 0.7 / 2, and 1 / 4 |
| Gathering a burst | The burst's own length | 0.4 / 2 | 3.5 / 6 | 0.4 / 3 |
| To the leader, a round, and back | 0.7 + 2.0 + 0.7 | 9 / 20, of which 2.3 / 8 was waiting for a round | 8 / 18 | 6 to 12 / 12 to 25 |
| Waiting for a second clock measurement | 0 | 40 to 70, for up to 29% of frames | One flush, for 1 to 5% | The same, for under 0.5% |
| Delivery | 0.7 | 0.2 / 2, and the trip | The same | The same |

That is a floor of about 15 ms with 600 connections, and 8 with 12. The machines themselves are far from it: a sync has a p99 of 4 ms, and a round trip of 6 to 10.
At half the rate we reached 55 to 60 ms, and 34 to 40. **The targets of 50 and 25 ms at the full rate were not met.** There the slowest node applied entries 85% of the time, and fell seconds behind.
NATS JetStream had 130 ms on the first set with 10 ms flushes, and on the second 103 ms with those and 87 with 20 ms, at the full rate.

## What each change gained

Each row undoes one change in the final code. Half the rate, 600 connections, the second set.

| Without | p99, ms | Why |
|---|---|---|
| Nothing | 59 | |
| A network stays proved slow | 125 | A round trip near half of epsilon gives fine and coarse frames by turns. Each fine one, and each carried one, undid the proof, so the next eight rounds of frames all waited: 11,700 a second of 40,000, against 2,060. |
| The SDK ignores its own burst | 81 | 600 packets sent at one instant queue for some milliseconds. The SDK took that for congestion, and stretched the interval to 16 times the wait. |
| Only unusually wide frames are answered at once | 67 | All frames are coarse there, so each had a reply of its own: 10,700 a second at a node, against 5,200. |

| Switched within one run, 50 towers a connection, 7 ms flushes | p50 | p99 | Typical p99 |
|---|---|---|---|
| The final code | 22.4 | 44.5 | 35.3 |
| A Raft round waits for the last to commit | 25.8 | 48.0 | 38.9 |
| A burst ends after 0.1 ms of quiet, or 1 ms | 23.5 | 44.5 | 40.0 |

Starting a round when the leader has synced had [shown nothing](latency.md#below-a-10-ms-flush) over loopback, where a commit is no slower than a sync.
Longer bursts made a third to a half as many entries with 600 connections, and gave a p99 of 59 against 69 ms.

The first change has a price. A freeze of between half of epsilon and epsilon is let pass on a network that has proved slow. That now includes one that is only often slow:
eight coarse measurements with fewer than 512 fine ones between any two.

## One controller of the flush interval

There were four: a budget of frames, haste below it, the spacing of entries, and the SDK's stretch. Haste wanted a commit to take less than the interval, which the wire alone forbids
between machines. Now the node has one signal, the time that frames *queue*: their trip and commit, less the least of each. The stretch remains for networks that lose packets, which a node cannot see.

| Interval, ms | 5 | 7 | 10 | 15 | 20 | 30 |
|---|---|---|---|---|---|---|
| 600 connections: typical p99; queueing | | | 51; 15 | 53; 14 | 59; 14 | 64; 12 |
| 50 towers a connection | 53; 24 | 35; 12 | 33; 9 | 37; 9 | | |

- The first version wanted a flush to be through before the next came. It sat at 40 ms, since a longer interval makes a longer burst, and the stages overlap anyway. The table gave the limit of one and a half intervals.
- The second shortened the interval only while the detector was under 60% busy, and sat at 40 ms again. It now foresees the load at the next step, taking half of the cost to be by the frame.
- Climbing by the delay itself was not built. From one 100 ms window to the next, noise is larger than the difference between two steps.

## Tried, and no gain

| Option | Typical p99, with and without |
|---|---|
| Flushes spread over the interval, in slots of 3 ms. Bounds narrowed from 5.6 to 4.4 ms. | 55 and 53 |
| A reply every 60 ms, not every 30 | 107 and 94, before the holds were mended |
| Starting every round at once | 44 and 39 |
| Two of four cores for the judge | 45 and 39 |
| No spare threads | 39 and 39 |
| Reading the sockets every 0.4 ms, not 0.1 | 97 and 94, before the holds were mended |
| Spacing entries by the time that they take, as before | 39 and 37, so it was removed |
| The data on the machine's own disk, not a loop device. A sync took 0.6 ms, not 0.9. | p99 81 and 77, in single runs |

Neighbours flushing together was expected to matter most. It helps the median only: in the worst case a verdict waits one whole interval either way.
A follower that infers the commit would save one trip of 0.7 ms, and was not built.

**Sharing encoded verdicts was not built either.** With 7,000 verdicts a second, following took 7.6% of a core on the node with the subscriber to all, of which encoding was 1.6%.
A node with only its 13 narrow subscribers spent as much, 8.4%. The cost is in waking and writing, and a verdict has 1.4 readers in all, so a cache would cost the first more than it saved the rest.
Encoding takes 0.4 µs when warm. Sharing would pay only with many subscribers to everything on one node.

**A node killed or frozen,** at a quarter of the rate: the worst verdict took 155, 93 and 94 ms after each node's kill, and 236, 214 and 162 ms after its freeze. Nothing was changed for that.

## At the full rate

With the detector's [slabs](../decisions/slabs.md), three new sets of machines still fell seconds behind in most runs. There were two causes.

**The verdicts filled the link.** On two sets the subscriber got a steady 50,000 verdicts a second from the first second on, while the nodes kept up. We suspected the pages that a node
fetches when its own replica lags. `ss` showed instead a delivery rate of 310 Mbit/s, and a verdict is 600 to 700 bytes of JSON.

| Ratio and MB/s, for a write of | 1.4 KB | 8 KB | 64 KB |
|---|---|---|---|
| **zstd, fastest** (kept) | 3.6; 156 | 8.1; 419 | 10.5; 630 |
| The same without entropy coding | 2.7; 303 | 5.8; 522 | 7.4; 700 |
| S2 | 2.5; 1,157 | 4.5; 1,345 | 5.7; 1,454 |

zstd is a standard content coding, so curl reads it. Each write is a frame of its own, so a node keeps no state for 2,048 readers. Only a reader that asks for zstd alone gets it:
browsers and libraries list it among others, and not all of them read several frames. It costs 0.1 core at the model load. In a storm it is a fifth of the serving node's work, and over
loopback it buys nothing. It did not lower the p99 by itself, since the detector was the next limit.

**The detector does more for each event when it gets many small entries.** A pair runs as soon as both its frames are in. Its walk then meets a relay whose frame is in the next entry, and is made
again. Such walks were 30% of all steps. A node now spaces its entries by twice the detector's lag, which is nothing while it keeps up.

| p99 in ms, runs of 12 s by turns | First set | Second | Third |
|---|---|---|---|
| An entry for each burst | 2,632, 1,036 | No result, 4,248 | No result, twice |
| Spaced by twice the lag, up to 40 ms | 938, 146, and later 1,067 | 123, 124, and later 663 | No result twice, and later 1,303 |
| By six times the lag | 671 | 3,344 | No result |
| By three times, up to 120 ms | 498 | 228 | No result |
| Always 12 ms; always 30 ms | 95; 1,466 | No result; 3,609 | 1,878; 132 |

We kept twice the lag, up to 100 ms. These runs are noisy, and the choice between the spaced variants rests on little. "No result" means that the run was seconds behind when its time ran out.

The first release had 3,942 and 866 ms on the first two sets, and over 10 s on the third, and missed violations by lateness on each. It also folded some, which today's code does later.

## Two regressions under load

- Following chains of messages, to find skew, began at any stamp that carries its time. We had assumed that only early stamps do. The SDK also sends the time when a sender is held up, so an overloaded
  cluster spent 70 to 85% of a node on it. No test showed that; `storm` did. Healthy measured clocks now start no search.
- **`storm` was not held, where the first release had a p99 of 243 ms.** The join listed every match of a slab, though the first few begin a fold; it now stops at 64. What is left is that unlikely violations fold apart.
  130,000 to 180,000 verdicts a second are then judged, encoded and compressed singly, against about 100,000 before. Folding the likely ones once they had come at twice the rate
  was tried, and dropped: it folds before 100,000 of them have been seen, and did not rescue the run. [Counting inside folds](../decisions/verdict-path.md#storms) did.

## On one machine

These are runs of 8 or 9 s at the full load, on three 2-core nodes of a quiet 32-vCPU machine, with the judge's slab join. **Neither target was met.**

| | Target | p99, ms | Interval chosen | Cores a node |
|---|---|---|---|---|
| Loopback | 15 | 26, 29, 39, 44 | 10 to 15 ms | 1.4 to 1.6 |
| The same, with rounds that wait for the commit | | 28, 30, 31 | 10 ms | 1.5 to 1.6 |
| `--network` | 30 | 71 | About 20 ms | 1.6 |

The cores are the limit. Of a node's CPU over loopback, applying and its helpers took 59%, reading and answering the SDK 20%, followers 10%, and the log and peers 5%.
At 4 or 5 ms flushes the nodes fell behind. Under `--network` with an eighth of the violations, 10 and 15 ms flushes both gave about 44 ms, and neither the longer bursts nor the earlier rounds showed a gain.

## The benchmark

**`--network` works in the benchmark's own process,** since netem needs privileges and some kernels lack it. The old `--delay` slept in each write, which held up the SDK's next flush.
Go's timers are up to 1 ms late, so threads of their own deliver the writes. A reply is given the time at which it would have arrived, as the kernel's stamp would be.
Jitter is the sum of three waits. With one, the best trip of 3 s would be within 1 µs of the least, where the measured network's was 30 µs above it, and `likely` would look too good.

| Fault | Cause | Change |
|---|---|---|
| With `--hosts`, the towers stalled for seconds and runs never ended | For a pair that spans machines, the referee searched 10 ms of every tower's messages. It fell behind for good, and the towers stopped when their records were full. We found this by reading, and had first suspected the UDP sends. | The search starts when a neighbour first heard the news. Two machines then made the full load, 3 to 10 ms late at p99. |
| One worker ran 50 ms to 2 s late at only 300,000 changes a second | A change cost 3.5 µs, nearly all in cache misses, with 600 towers on one core | More workers for many towers, each on its own thread: 2 to 8 ms. Pinning or spinning them was no better. |
| Thousands of violations were missed, only between machines | We suspected the change to held frames. The verdicts showed the nodes' wall time 22 ms from the load machine's, so folds and uncertain spans seemed to lie elsewhere. | The referee learns that offset from the violations, if the nodes are remote. |

With no monitor to hold it back (`BenchmarkGenerator`), the generator made 15.0M changes a second on 23.5 of 26 cores, 10 ms late at p99. It has no room beyond that: a change takes
about 1.5 µs in all, mostly in locks and cache misses, of which half is inside the SDK. One 8-core machine made and checked the full load with 600 connections on 4 cores, 2 to 9 ms late,
while the nodes kept up. When they were seconds behind, it twice stalled for 0.3 to 0.6 s, and once for 0.2 s when they were not. That was not traced, and such a run says that it does not count if the lag passes 0.25 s.
