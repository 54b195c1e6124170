# Following the delay

The job is p99 from a violation's true start to its verdict, at 1.2M intervals/s on three 2-core nodes. This is what was
tried, in order. Current figures are in [docs/performance.md](../docs/performance.md).

**How far to trust these.** All are single runs of 4 to 12 s unless they say otherwise, on 32-vCPU virtual machines that
were doing other work or shared their host. The same commit and settings gave a p99 of 35 ms and 80 ms in consecutive
runs. A difference of under a third in one run is a hint and no more. The generator's own lag was the best sign of noise:
0.03 ms at p99 when its cores were its own, and 3 to 30 ms when they were not.

## From collapse to the baseline

| Version | Result at 1.2M/s | Largest cost |
|---|---|---|
| First whole run (5db3970) | Fell 10 s behind within 10 s in 6 of 6 runs, and stayed there with no load at all. So did half the load. | A loop. After any 60 ms hiccup the SDK sent stamps in full, which took an interval from 12 to 25-33 B. The causal walk then checked each full stamp against its event, and so read old chunks back from disk: 41% of a node. |
| Full stamps only from a sender that lags alone; the walk cuts off first | Held for 12 s, p99 562 ms; not for 60 s | The one goroutine that applies entries was 96% busy, at 0.80 µs an event: 0.49 to sweep pairs, 0.26 to decode. The sweep was quadratic in a frame's length, so longer frames did not help. |
| Linear join by class (f521339) | p99 50, 55, 75 ms | The pacer needed 15 to 30 ms flushes |
| Decoding a frame at a time (88b8e7a, the [baseline](baseline.md)) | p99 31.4 ms over 60 s | Flush 12.2 ms and commit 6.8 ms, as means |

The first guess was that sockets would dominate, as they do for a bare Raft log. They were 21% of a node's CPU, and the
detector 55%.

## After the baseline

| Option | Measured | Kept |
|---|---|---|
| Huge pages under the heap | The detector's time sat on first touches, and this kernel gives huge pages only on request. Three runs each, alternately: p50 43, 26, 30 ms without and 20, 21, 23 with; p99 75, 50, 55 against 35, 81, 44. The flush stayed at 10 ms where it had needed 15 to 30. At 3M/s, p99 274 ms against 9.9 s. | Yes. The first try used `make`, which cleared the 2 GB object and made it resident. |
| Narrow subscribers pass over verdicts by label | 28 ns a verdict a reader before, 2.6 ns after (`BenchmarkNarrowRead`). It was 3% of a node. | Yes |
| An entry every 0.5, 1, 2 or 4 ms | p99 26, 124, 37-53 and 35 ms, on a noisy machine; CPU was 1.1 to 1.4 cores in all. The mean wait for a neighbour was 2.1, 3.3, 3.3-3.5 and 4.0 ms. | 1 ms, on the reasoning that a burst's first frames can be applied while the rest are read. The runs do not prove it. |
| A fixed flush of 20, 10 or 7.5 ms | p99 48 ms at 1.0 cores; 26-53 ms at 1.2; 27 ms at 1.3 in one run, but 37 to 392 ms in four on a slower machine | 10 ms, which the pacer picks |
| The pacer leaves an interval once frames overrun it for 300 ms | With only its 200 ms backlog rule, a slightly slow machine sat at a p99 of 100 to 500 ms on 10 ms flushes | Yes. It has a unit test, but no clean comparison under load. |
| `GOMAXPROCS=4` on 2 cores, so that an fsync does not hold one of two Ps | 28 against 37 ms in one pair of runs; better in two and worse in four of six pairs on another machine | No |
| `GOGC=600` | p99 38 against 37 ms, and 80 MB more | No |
| Two shards on 2 cores | At 3.6M/s, p99 68 against 73 ms, for 1.3 against 1.1 cores and 758 against 455 MB. 4.0M/s gave 80 ms, and 5.0M/s 258 ms. `idle` rose from 1.1 to 1.4 cores. `uneven` gave 196 ms once and collapsed once. | Not as the default |
| Spare chunks pooled by size | In `uneven`, growing slices was 35% of the applying goroutine: one pool handed small chunks to hubs until all were a hub's size | Yes |
| Profile-guided optimisation | Built, but not measured: it makes every fresh build recompile the standard library | No |

With all that was kept, and the machine quiet at last, three 60 s runs gave a p99 of 21.7, 19.6 and 20.7 ms (34a8dd6).
The flush interval is now half of the delay.

## Left open

- Losing the leader costs 0.6 to 1.7 s, and losing a follower 0.1 to 0.2 s, though the election takes under 0.2 s and both
  move a third of the clients. Two untested guesses: frames that are proposed again are compared with history on disk, and
  the returning node takes clients or followers before it has applied its backlog.
- At 5M/s the nodes used 1.2 of their 2 cores and still collapsed, since one goroutine applies entries. Decoding on the
  other core is the next thing to try.
- After a 60 s pause the wide rule needs over 12 s, and slows the other predicates to a p99 of 1.1 s meanwhile.
- Of the three design trade-offs, only the shipped sides were run through `skewmon bench`.

## Cliffs found

- **A nearly true `all` rule.** `p.channel != 0` over 600 towers truly holds once or twice a second, and nearly holds a
  tenth of the time. Every change in that tenth cost a search of all 600, and the nodes were overloaded before any tower
  paused. `paused` was then changed to `p.channel >= 8`, which is an easier test; the first rule stays as `--reserved 1`.
  The easier rule fell over too whenever one tower's bounds were coarse, since that widens the search for all.
- **`pairs` over 500 processes** visited 124,750 predicates at every flush, and fell behind at 100,000 changes a second.
  Crowded predicates now take turns.
- **Distance rules** had no class to filter by, until they were indexed by bands.

## Faults in the benchmark itself

- It called a citation wrong when a skew window had clipped it. Slow probes under overload can make such a window among
  healthy clocks. Clipping is now wrong only if the pair was never uncertain for skew.
- It compared subscribers while an overloaded cluster was still publishing, and called the difference wrong.
- The hub of `uneven` polled 300 neighbours at each of its 50,000 changes a second, and in a burst fell 6 s behind. A late
  generator also changes the load: its towers then act in quick rounds, with more messages in flight, and true violations
  rose from 35,000 to over 50,000 a second.

## Choices in the benchmark

- **The true time of a change** is worked back from the reading that the SDK recorded. A second look at the true clock
  could come a whole preemption later, and bounds are under 100 µs wide, so right verdicts would look wrong.
- **Towers fetch messages** from the sender's ring when they next act, in place of a queue for each receiver. The saved
  events are the same, since the SDK keeps only a sender's newest stamp, and a paused tower's mail cannot pile up. Of 7.2M
  messages a second, 3.5M are news when read. The model gives 34,000 true violations a second.
- **NATS** got its best of these at 600 connections, with fsync, in 6 s runs: plain publishing with a window of one at
  10 ms, p99 87 ms; at 25 ms on three streams, 222 ms; fast batches at 10 ms, 92 ms; fast batches at 25 ms on three streams,
  66 ms. With 50 towers to a connection, atomic batches gave 51 ms, and one message for all 50 gave 18 ms. That last
  setting held 5M/s at 94 ms, and 10M/s at 499 to 937 ms.

## Where the comparison stands

On a quiet machine, and on three streams, NATS did far better with 50 towers in a message than in the runs above: 5M/s at 15 ms and 10M/s at 19 ms. Its
earlier limit of 5M/s was too low. With 600 connections it gave 34.4 ms against our 17 to 18. A quarter of that is less than our flush interval.
We tried flushing every 7.5 ms on a busy machine, and p99 was 33 and 29 ms against 44 and 24, with a little more CPU.
