# Following the delay

The job is p99 from a violation's true start to its verdict, at 1.2M intervals/s on three 2-core nodes. This is what was
tried, in order. Current figures are in [docs/performance.md](../../docs/performance.md).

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
| Profile-guided optimisation, from the nodes' own profiles | Four alternate runs each. `tidewell` p99 25.6, 21.3, 23.6, 18.2 ms against 19.6, 24.4, 19.1, 22.5. At 6M/s, an entry took 2.15 to 2.4 ms against 2.2 to 2.5. | No. About 3% is not worth a profile that goes stale, and recompiling the standard library. |

With all that was kept, and the machine quiet at last, three 60 s runs gave a p99 of 21.7, 19.6 and 20.7 ms (34a8dd6).
The flush interval was then half of the delay. Flushing every 7.5 ms on a busy machine gave a p99 of 33 and 29 ms against 44 and 24.

## Below a 10 ms flush

The aim was a p99 of 8.5 ms, which needs a flush of 3 or 4 ms. The host was slow throughout, and its speed changed by a factor of two
within seconds, so runs could not be compared with each other. Variants were instead switched every 200 ms within one run, on all
nodes at once, and each violation was counted for the variant under which it began. *Typical p99* is the median of those spells' p99s.
The load was cut to 360 towers or fewer, since this host could not hold 600 at 4 ms. So none of these is a figure for `tidewell`.

| Option, at a 4 ms flush | p50 ms | Typical p99 ms | Kept |
|---|---|---|---|
| Two more threads than cores, against none. Go looks at the network only when a thread is idle, so Raft's messages waited behind the detector. | 5.7 against 6.1 | 10.3 against 11.3 | Only during [haste](../decisions/ingestion.md#haste). Near saturation, at a 20 ms flush, it gave 27.1 against 25.9 and 43.5 against 41.3, and cold starts were worse. |
| Yielding before a sync or an apply, so that the step's messages leave first | 5.8 against 6.2 | 9.8 against 11.8 | Yes |
| Replies from another core during the burst, against after it | 5.7 against 5.8 | 9.4 against 9.8 | Yes. A trace showed proposals waiting 0.4 ms behind the leader's replies. |
| Ending a burst once every client is heard | 5.6 against 5.8 | 9.9 against 9.8 | Yes |
| Zeroing the log ahead. A sync alone took 0.32 ms against 0.53; `O_DIRECT` added nothing to that. | 5.7 against 6.0; at 3 ms, 4.8 against 5.3 | 10.3 against 9.8; 10.4 against 9.6 | Yes, for the median. It doubles the bytes written while writes are under 64 KiB. |
| The next Raft round once the leader has synced, not once it has committed | The same within 0.2 in four runs | No steady difference | No |
| Bursts of up to 2 ms; of 0.6 ms at a 3 ms flush | 6.1 against 5.7; 5.0 against 4.8 | 9.7 against 10.3; 8.4 against 10.4 | No. The whole p99 was worse with both. |
| The detector on one core | 5.9 against 5.7; 7.5 against 7.2 | 10.5 against 10.3; 12.2 against 12.3 | No |
| A long kernel time slice for the detector, so that other threads preempt it | 7.3 against 7.2 | 11.9 against 12.3 | No |
| Flushes of 3, 4 and 5 ms, with 300 towers | 4.8, 5.3, 5.9 | 10.4, 9.4, 10.6 | [The node chooses](../decisions/ingestion.md#haste) |
| Flushes of 4, 5, 7 and 10 ms, with 600 towers | 13.1, 11.2, 10.3, 12.2 | 21.7, 21.8, 16.8, 19.8 | |

A follower used to rest for 2 ms after each write, which held back all but a burst's first entry. Rests may now be owed for 6 ms, and
the mean `deliver` stage fell from 0.8 ms to 0.2 or 0.3. Entries are spaced the same way. Having a follower infer the commit was not
built: in traces the leader's notice came 0.1 to 0.2 ms after the acknowledgement.

**The first twelve seconds are different.** Until the heaps of the nodes and the load have reached their size, they touch new huge pages,
which this virtual machine must fetch from its host. `perf` showed up to 1.5 s of page faults a second in the load, and those runs had stalls of
50 to 130 ms. With `--warmup 11s` the same load had a p99.9 of 22 ms, not 126.

### What is left in the tail

A log of every slow step showed that zeroing the log took 1.5 to 2 ms every 36 ms, inside a commit and on all replicas at once. That looked like the p99, so we took it out. It was a wrong guess.

| Comparison | With zeroing | Without |
|---|---|---|
| Four alternate runs of 15 s, p99 ms | 13.3, 10.1, 11.0, 12.1 | 12.8, 12.1, 11.9, 13.5 |
| Three of 20 s on a contended host | 36, 25, 25 | 31, 27, 32 |
| Switched every second within one run, typical p99 | 10.7; 11.4 in steps of 128 KiB | 12.8 |

It went back in. Zeroing the next file in the background was as quick in a small test of syncs alone (0.25 to 0.29 ms, against 0.40 with no zeroing), and was not built. That test also had syncs of 3 to 5 ms
once in a thousand, whatever the method. A collection takes 5 to 13 ms every 3 s. Building entries in memory that is used again removed about a third of the garbage.

A verdict now takes a 3 ms flush and a commit of 2.5 ms, so p99 cannot fall far below 7 ms. NATS had 22 ms on this machine, and a quarter of that is under those two means.

## At peak load

| Seen | Change | Measured |
|---|---|---|
| With senders 2 s behind, the detector worked only 70 to 90% of the time. A backlog's window of 384 KiB was 10 ms of work at this speed, which is less than a commit takes. | The window is what was answered in the last 50 ms. | At 9.4M/s, a fixed window four times the size had a p50 of 68 ms against 1,880, in one run each. Cold starts at that load differ as much by themselves. |
| All connections flushed together, and judging that burst took two thirds of a 50 ms interval. | They take turns, in slots of 15 ms. | Below |

| 7M/s, switched every second within one run | Together | Slots of 15 ms | Slots of 5 ms |
|---|---|---|---|
| Typical p99, ms | 86 | 76 | 68 |
| The detector's share of the time | 0.62 | 0.66 | 0.72 |

Both limit the highest load, so the middle one was kept.

## The same figures on other days

The same kind of machine gave very different figures as its host grew busy or quiet.

| | 5942c84, quiet | About 4b37907, fairly quiet | 09dec6e, usual; slow |
|---|---|---|---|
| `tidewell` p99, ms | 17 to 18 | 10 to 14 | 22 to 23; 53 to 62 |
| Highest load on two cores | 6M/s at 73 ms | 7.5M/s at 84 to 165 ms, once 435 | 6M/s at 89 ms; under 6M/s |
| 10M/s on four cores, p99 | 71 ms | | 2.3 s; fell behind |
| `idle`, cores | 0.85 to 0.90 | | 1.1; 1.4 |
| `Set`; `check`; HTTP | 99 ns; 1.8M/s; 977,000/s | | Slow only: 204 ns; 782,000/s; 392,000/s |
| The COST 259 graph at 152,000/s, p99 | 97 ms | | Slow only: the generator fell behind |

A `storm` run of 5 s looked like a regression from 167 ms, so it was run alternately with 5942c84 for 20 s. The old code had 280 and 319 ms and once did not finish on a starved
machine; the new had 419, 299 and 311. So that one was the machine. So were the others, in three alternate runs each:

| | Older code | Newer code |
|---|---|---|
| `tidewell` p99, ms (4b37907 and 38c8bb3) | 28.9, 24.3, 22.4 | 27.4, 19.5, 26.6 |
| 6M/s on two cores | 3,889, 976, 103 | 634, 82, 81 |
| 10M/s on four | 5,947, 737, 148 | 1,373, 89, 103 |
| `idle`, busiest node's cores (5942c84 and 341b422) | 1.27, 1.15, 1.09 | 1.15, 1.06, 1.15 |
| `check`, M events/s | 1.15, 1.17, 1.30 | 1.37, 1.32, 1.48 |
| HTTP, thousands/s | 558, 604, 565 | 707, 716, 707 |
| `Set`, ns | 164, 152, 157 | 192, 180, 160 |

The host grew quieter during the first three rows' runs. `Set`'s code had not changed, and five more pairs of runs gave 160 to 167 ns against 160 to 169.

`idle` is a million visits a second, each a few cache misses, and a sixth of it is the collector. Limiting the visits at each tick, so that a
slow node would put them off, showed no gain in one pair of runs, and was dropped. Deriving `clear` spans on reading would remove them, and needs another cursor.

## The gaps after the first round of tuning

These were the gaps at 34a8dd6. They are followed in [node.md](../decisions/node.md), [many-cores.md](../decisions/many-cores.md) and [large-groups.md](../decisions/large-groups.md).

- Losing the leader costs 0.6 to 1.7 s, and losing a follower 0.1 to 0.2 s, though the election takes under 0.2 s and both
  move a third of the clients. Two untested guesses: frames that are proposed again are compared with history on disk, and
  the returning node takes clients or followers before it has applied its backlog.
- At 5M/s the nodes used 1.2 of their 2 cores and still collapsed, since one goroutine applies entries. Decoding on the
  other core is the next thing to try.
- After a 60 s pause the wide rule needs over 12 s, and slows the other predicates to a p99 of 1.1 s meanwhile.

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
- Long `storm` runs failed with the generator seconds late, and we blamed slow machines. The load process had grown to 21 GB. A violation
  at a fold's edge is neither settled nor missed, and waited out its 10 s. The referee kept all that followed it, and copied that at every round.
  It now keeps only what is unsettled, and the same load takes 4 GB.
- On the COST 259 graph the generator was late because it had too few workers: a tower looks for mail from 55 neighbours even if few send any.

## Choices in the benchmark

- **The true time of a change** is worked back from the reading that the SDK recorded. A second look at the true clock
  could come a whole preemption later, and bounds are under 100 µs wide, so right verdicts would look wrong.
- **Towers fetch messages** from the sender's ring when they next act, in place of a queue for each receiver. The saved
  events are the same, since the SDK keeps only a sender's newest stamp, and a paused tower's mail cannot pile up. Of 7.2M
  messages a second, 3.5M are news when read. The model gives 34,000 true violations a second.

## Two rounds of work, side by side

Alternating runs of `tidewell` for 10 s on a quiet machine of 32 cores. Nothing was missed, wrong or uncertain. Each pair of rows is from one sitting, and sittings differ by a quarter.

| Build | Loopback p99, ms | `--network --ramp` p99, ms | Proven there |
|---|---|---|---|
| 9201efc | 333, 39, 35 | 131, 136, 130 | 48% |
| b8ec056, under its own [late towers](lower-shares.md) | 39, 42, 30 | 78, 78, 77 | 41% |
| b940688, under the mended towers | 37, 29, 34 | 72, 77, 68 | 49% |
| dfdbbc6, under the same | 25, 21, 24 | 60, 59, 58 | 49% |

The last step has the bulk sifting, the shorter bursts, regions and the quicker checkpoints together. Nodes then use 1.5 to 1.6 cores, so the flush interval cannot fall further until the CPU does.
