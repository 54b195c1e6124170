# One shard on many cores

## The problem

Three nodes of two cores held 3.6M intervals a second, and collapsed at 5M. A profile at 3.6M showed why: the node used 0.95 of its two
cores, and 83% of that was the one goroutine that applies the log. Decoding was 41% and judging 35%. The same limit made every backlog
drain slowly, so it also stood in the way of failover and of the 30-minute fault run.

## The options

| Option | Result |
|---|---|
| More shards on the same nodes | It was the only way to use more cores. Frames near a border are copied, so with Tidewell's traffic each of two shards applied 1.8 times its share, and `verify` at 1.2M a second broke P3 with no fault at all. |
| Decode the next entry while judging this one | Not built. It gives two cores at most, and judging reads the tracks that decoding writes. |
| Share each entry's decoding by process, and its judging by predicate | Chosen |

The design called for a detector with no goroutines. What that was for is determinism, since every replica must number its verdicts alike.
That is kept, and tested by comparing verdicts and checkpoints from one core and from four.

## What had to change for the cores not to matter

- A predicate may change only itself during a wave. Verdicts, relay waits, late pairs and retirement go into its turn, and turns are carried out in order.
- The storm counter is read as it stood when the wave began. A violation counts as work, so that a wave cannot overshoot it by much.
- Keys were made on first use. They are now made when a chunk is decoded, for the rules that watch the process.
- Nothing is evicted during a wave. Code compares events by their chunk's address, so a chunk that another core evicted and read again would have
  changed how much work a predicate did, and so the order of verdicts.

## Figures

Nanoseconds an interval in `BenchmarkTowers`, one run each, on a busy machine:

| Load | Before | 1 core | 2 cores | 4 cores |
|---|---|---|---|---|
| Tidewell, 10 ms frames | 384 | 347 | 379 | 275 |
| 2,500 towers, 40 ms frames | 213 | 249 | 119 | 106 |
| Wide bounds, as after an outage | 980 | 979 | 543 | 447 |

The cluster then held 5M a second at a p99 of 62 ms. Tidewell itself gains almost nothing, because its entries take half a millisecond.
On this virtual machine, starting a goroutine on an idle core took 90 to 140 µs, and a cache line took 28 ns or 175 ns to cross, depending on the pair of cores.

So hands now stay awake from decoding to judging, and each starts on the same processes in both. In two runs each that took the large load from
122 and 88 to 112 and 78 on two cores, and from 68 and 88 to 65 and 69 on four. For Tidewell it was lost in the noise. A hand that
waits for work spins, which was a tenth of a saturated node's CPU on four cores.

Flushing in two, three or four phases, to make the bursts smaller, did not help either. Over five runs of Tidewell, p99 was 24 to 44 ms with one
phase and 23 to 35 ms with two, and one phase was ahead in three of the five.

## Three stragglers held up 1,800 predicates

The fault check at full load showed two more limits. We counted walks, steps and loads for each predicate, each second.

**Long walks.** After one clock steps 8 h ahead, every tower's HLC stays dragged. Three pairs had one side with an undragged HLC and no comparable
bounds, so nothing stopped their walks short of two epsilons. Each took about 2,500 steps, 0.5 core in all.

| Change | Steps a second for one such pair | Its time |
|---|---|---|
| None | About 900,000 | 150 ms a second |
| Breadth first, skip a stamp that an earlier one covers, and stop one epsilon before the target on the clock that the walk began from | About 300,000 | 45 ms |

We considered answering "no" at once when two processes have never exchanged stamps, directly or not. It does not work, since an event that is not yet saved
might be the first to do so, and finding those is the walk.

**Catching up.** A predicate that was behind got a quantum at every entry, so its cost grew with the traffic. We moved that work to ticks, which the
leader proposes one at a time behind the frames. It changed nothing: after a 3 s cut-off, all 1,800 predicates were still late. The cause was an old bug.
A periodic tick was added every 50 ms, and each tick that was applied called for another, so the number under way only grew. With one under way, only the
three stragglers were late.

## Stragglers at thirty different times

The closing check broke P3 at only 600,000 uneven changes a second. A hub's neighbour was cut off for 8 s while acknowledgements were lost for 3, and a few pairs were then 13 s late.

We expected the limit to be one quantum for each tick, and meant to give stragglers more. Counting each second's work showed that a unit of it took 10 to 30 µs in place of 0.5.
Hundreds of pairs had waited for the relay until different moments, so they stood in about 30 different laps. A walk through a hub reads a chunk of nearly every process, and
30 laps of those do not fit in the cache. One node read about 70,000 chunks back, of some 10,000 that existed.

| Option | Verdict |
|---|---|
| A larger cache | Not built. The spread grows with the outage, so any size only moves the cliff. |
| Only the oldest laps go on | Not built. One process that returns after an hour would hold up every pair that is briefly behind. |
| The four oldest and the four newest laps that are occupied | Chosen. It needs no state, and changes nothing while eight or fewer are occupied. |

Four alternate runs each of that episode, with the nodes and the load on 12 cores:

| | Slowest violation, s | CPU of the whole run, s |
|---|---|---|
| All go on | 19.7, 40.1, 9.4, 11.3 | 491, 1,428, 262, 319 |
| Both ends | 9.0, 9.8, 7.9, 9.2 | 281, 273, 212, 270 |

The first two runs of the old code also met a busier host. The margin is still thin. On cores that other work had oversubscribed, the new code fell 28 s behind and the old 13 and 16 s,
but in that run the nodes were 2 s late before the fault began.

The closing check then saw 13 to 40 s on 206c8ed, and suspected this change. Two runs each, two at a time on an otherwise idle machine:

| 9978acd | d74db0c, with the fixes to clock doubts | 09dec6e with all laps going on | 09dec6e |
|---|---|---|---|
| 12.4, 13.3 s | 15.7, 16.0 s | 15.6, 14.4 s | 13.3, 12.0 s |

So the order gains about what those fixes cost, and **the episode still breaks P3.** Last we tried our first idea, seven more turns at each tick for the eight oldest pairs
([the patch](../../experiments/detector/README.md)). It gave 17.2, 20.8, 12.1 and 25.4 s against 17.0, 15.1, 13.6 and 25.3, as the host slowed. On one machine the cores are the limit, so it was not kept.
On separate machines a tick takes a longer commit, and it might help there. That was not tried.

## Smaller things that a saturated node showed

| Finding | Change | Before | After |
|---|---|---|---|
| Entries left every millisecond whatever the load, too small to share among cores | Their spacing grows with the time that they take, up to 8 ms. p99 at 5M a second, three runs each: | 127, 2,451, 79 ms | 72, 173, 75 ms |
| A short stall made the cache keep 6,144 chunks, and faulting in those pages prolonged the stall | Chunks stay 200 ms longer for each tick with many loads. p99 at 4.6M a second, two runs each: | 476, 1,182 ms | 253, 62 ms |
| Classifying a state of three fields took 190 ns, and a string 110 ns | A table of recent states, compared exactly. Share of the node's CPU for three fields: | 17% | 5% |
| A real graph of 13,817 pairs took turns at 125,000 a second | 300,000, now that a wave is shared. p99: | 211 ms | 114 ms |
