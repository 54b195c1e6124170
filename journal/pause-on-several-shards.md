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

`skewmon verify` shows the pause with the schedule in [failures.md](../docs/failures.md#a-paused-process): the slowest violation took 26 s before, and takes 0.8 s.
My first command for it had 50 towers on each connection, at 100 changes a second. A pause holds the whole connection, so that cut off 50 relays that kept talking, on cores that were 94% busy.
Their backlog then took just over the 10 s that are allowed. That is [a backlog without spare capacity](bug-late-under-load.md), and is not mended here.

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
But its cost grows with the pause, and so does the wait of the pair that needs it. Once the undecided time has stood still for 5 s, a shard now [asks about](questions.md) a relay that it is not copying.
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
