# One paused process stalled its shard, and a cut between shards was caught up slowly

An outside check found both, at loads far below the model's. All figures are from four cores that the nodes and the load shared, on a busy machine, and each is one run.

- **The pause.** Three nodes, two shards, 1,000 towers, 100,000 changes a second. One tower stops.
- **The cut.** Six nodes, two shards, 600 towers with a hub and an `all` rule, 40,000 changes a second. The shards are cut apart, and each keeps its quorum.
  This load takes about three of the four cores before the cut, so little is left to catch up with.

| Change, each on top of the last | Pause of 80 s: p99 before, and during | Current after a cut of 20 s | Of 30 s |
|---|---|---|---|
| None | 0.10 s, 51 s | 40 s | |
| `Lag` reads no history | 0.12 s, 0.09 s | 8 s, 7 s | 13 s, and 10 s for the last of five cuts |
| The log keeps the blocks of small reads | | 5 s | 9 s |

**The aim of 5 s after a cut of 30 s is not met on these cores.** They were all busy throughout. I tried half the towers at half the rate, to stand for eight cores, and it took 9 s too:
the nodes then ask for a shorter flush interval, so there were as many frames, and as few idle cores. The cost is for each frame, and not for each event.

`skewmon verify` shows the pause with the schedule in [failures.md](../../docs/failures.md#a-paused-process): the slowest violation took 26 s before, and takes 0.8 s.
My first command for it had 50 towers on each connection, at 100 changes a second. A pause holds the whole connection, so that cut off 50 relays that kept talking, on cores that were 94% busy.
Their backlog then took just over the 10 s that are allowed. That is [a backlog without spare capacity](late-under-load.md), and is not mended here.

## Finding the undecided time read history

To choose where a relay's copy starts, the importing leader asks how far its clocks are behind their labels, from the undecided time on. `Store.Lag` looked that time up in every judged process,
under the shard's lock. Usually that time is in memory. A pause pins it, so each look read several chunks of each of 500 processes from disk. Once a look took a second, its answer had expired before it returned.

| Option | Outcome |
|---|---|
| Ask less often | Not built. Each look would still stop the shard for longer as the pause went on. |
| Remember each process's answer while the time stands still | Not built. After a cut that time moves through history, and every look would read again. |
| Keep a bound for each process as its frames are saved (chosen) | A bound is a power of two, so a good clock has one number for ever. It also covers the frames between the two that were sampled. |

## A new relay was copied from the start of the pause

A copy can only grow forwards, so it must start where the paused predicates stand. I had expected this to be the next bottleneck. It did not move p99, since few relays are new after the first seconds.
But its cost grows with the pause, and so does the wait of the pair that needs it. Once the undecided time has stood still for 5 s, a shard now [asks about](../decisions/questions.md) a relay that it is not copying.
Questions fail where messages are dense, but such relays are being copied already, and none is dropped during a wait. One that is needed often, or by a pair that is late, is still copied whole, once.

| Pause of 180 s | Largest copy of a relay, in each minute | p99 before, and during | Worst |
|---|---|---|---|
| Copy | 36, 311, 326, 645 KB | 75, 61 ms | 1.3 s |
| Ask | 10, 14, 6 KB | 103, 79 ms | 0.7 s |

Copying from the present, and leaving a hole, was ruled out: the paused pairs would then be `uncertain` where one shard decides them.

## Each small frame was a read of the disk

With `Lag` gone, a quarter of the catching up was in reading history, by the home that copies it and by each replica that judges it. A slow tower's frame has about 30 bytes, and each cost a `pread` and the checksum of a block of 1 KB.
The other processes in that block read it again a moment later. The log now keeps up to 8 MB of such blocks. In the profile of the catching up, `pread` fell from 2.75 s to 0.4 s.

What is left is spread thinly: decoding those frames, comparing clocks that shared no node during the cut, and growing buffers for entries of 2 MB, which is a tenth.
Fetching one round while the last is committed was not tried, since no core was idle.

## An independent test

Figures are from four shared cores unless they say otherwise.

### The cut of 30 s still misses 5 s

On a quiet machine, before the changes below, verdicts were current after 9, 7 and 7 s on 8 cores, and after 6, 4 and 4 s on 16. On four, the last release took 73 s.

A log of each round showed what is copied: about 330,000 frames each way, a hundred a second for each process, so mostly heartbeats. Only 11 and 24 of those processes were named by predicates.
The other 85 or so were relays, some found only as the judging reached them.

| Change, each on top of the last | What it removed | Worst delay, in one instrumented run |
|---|---|---|
| None | | 8.6 s |
| Entries of 256 KB | One of 2 to 3 MB took 0.6 to 1.1 s to commit. Both shards import at once, and a replica that applies nothing for 0.3 s counts as stalled. One importer's session ended four times in 2 s; now a run had one or two such ends. Growing buffers fell from 10% of the CPU to 7%. | 8.6 s |
| `AgreeRuns` | Clocks that shared no reference, or a chunk with one coarse bound, defeat an outline, so each clock of a slab met each of the other side's: 2M comparisons a second at a node, against 0.3M before. That was 13% of the CPU, and is now under 6%. The result is the same. | 8.4 s |
| A reply points to the frames that it has read | Copying them was 2% of the CPU. | Not timed alone |

**No change showed a gain in time by itself.** Together, in alternating runs, the worst delay was 7.6 and 7.2 s, against 8.2 and 11.2 s without them; an earlier run without had 9.4 s.
My wrong guess was that the broken sessions were the delay. With the cores full, the time that one shard lost went to the other.

What is left is paid for each frame. Reading history is a fifth, at 2.5 µs a frame, much of it in misses of the processor's cache. Under a third of the chunks that one shard read back had been in memory before, and over half in the other.

| Not built | Why |
|---|---|
| Fetch a round while the last is committed | Fetching is a third of a round, so this is the next thing to try where cores are free. The request depends on what the commit saved, and a wrong guess must end the session. |
| Make outlines give coarse bounds the benefit of the doubt | More clear spans would be `declared`. |
| Leave out a relay's heartbeats | Each has a number and clock bounds of its own, so copies would differ from their homes. |

The 0.4 and 1.2 s of `uncertain: skew` that two earlier runs had on good clocks did not come again, in eight cuts of 30 s and twelve short ones, nor in seven on the last release. So its cause and age are unknown, also after [a later search](sealed-as-skewed.md).
One span of no length appeared before a cut, which [the manual](../../docs/clocks.md) allows.

### The pause holds

| Load | p99 with nobody paused | During | In the 4 s after |
|---|---|---|---|
| 1,000 towers, 100,000 a second, 80 s | 81, 66 and 34 ms, in three phases | 84 ms | 215 ms |
| 600 towers with a hub and an `all` rule, 40,000 a second, a message before each change, 180 s | 87 ms | 77 ms | 460 ms |

The control varies by more than the 20% that was the aim, so one run cannot show that much. The tail is at the return, and includes the paused tower's own pairs.
On 8 quiet cores, three whole runs of the first load had a p99 of 0.23, 0.13 and 0.11 s, and at worst 0.9 s.

Questions change no verdict. One history of 144 towers, one of them paused for 36 s, had 199 matches that only chains through up to three relays could order.
Followers of one shard and of four got the same 128 violations, with the same certainty. The four committed 58 answers to questions.

### A whole connection's backlog grows with the wait

With 50 towers on the paused connection, at 100 changes a second, all was decided 3 s after a pause of 40 s, and 11 and 16 s after two of 80 s. Both of those broke P3.
The cores were 75 to 95% busy throughout the pause, with no trend, and full after it. A node then read back 450,000 frames, and a quarter as many a second time.
So nothing is done over and over: it is [a backlog without spare capacity](late-under-load.md), and a long enough pause passes 10 s on any cores.

Two thirds of that reading is for walks through relays. The last seconds go to copying relays from the start of the pause, a ring at a time. Questions put that copying off until the return, and do not spare it.
