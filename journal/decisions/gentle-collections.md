# Gentle collections, and other causes of the tail

## The problem

At the model load, 48 to 94% of the slowest 1% of verdicts met a collection, against 6 to 19% of all. At a flush of 10 ms, the usual p99 was 22 ms and a whole run's 28 to 34.
A collection scans 12 MB in 115,000 objects, which takes about 20 ms of CPU, and each node has one every 3 s. But it delayed verdicts by up to 50 ms.

A busy node runs two threads more than it has cores, so that messages need not wait for the judge. The runtime gives every thread that has nothing to do to the collector, and the kernel then shares the two cores among four.
A thread that wakes can wait for the kernel's next tick, which is 4 ms away, and a verdict needs some twenty such wake-ups.

Figures are from [the trace](../../experiments/latency-trace), on a quiet machine unless said. Variants took turns every 600 ms within a run, and a *usual p99* is that of the median turn.

## Options

| Option | Result |
|---|---|
| **Collect with no spare threads.** The node begins each collection itself, a little early, with GOMAXPROCS at its cores. The collector then takes a quarter of each core, and otherwise only idle time. | See below. Kept. |
| [All nodes collect at the same instants](../../experiments/collecting-together), every 4 s | Only 3 to 4% of verdicts met one, against 5%. But those met it at every stage, and made 86 to 88% of the slowest 1%. p99 was 38 and 31, against 31 with no alignment. We had expected 3 ms less. |
| Room for 6 s of garbage | 8 collections in 34 s, not 12. p99 35.1 against 35.2, so the larger heap was not kept. |
| No collections (`GOGC=1000`) | p99 122 against 35, probably since a virtual machine is slow to touch fresh memory |
| Allocate nothing | Not built. Entries are 40% of the garbage, and Raft, the log's cache, the ledger, history and exports would each have to give them back. Pages are 15%, and nothing else has over 3%. Halving it is the row before last. |

| ms, with a collection forced in each turn | None | As the runtime does it | With 3 threads | With 2 |
|---|---|---|---|---|
| Usual p99 of one node with 360 towers, on a busy machine, in two runs | 37, 35 | 45, 46 | 37, 41 | **38, 36** |
| p90 of three overloaded nodes that collect together | 46 | 102 | | 65 |
| The same, 120 ms apart | 46 | 90 | | 71 |
| p90 of three nodes that keep up, 120 ms apart | 25 | 50 | 31 | **33** |
| The same with `--network`, at a flush of 25 ms | 52 | 55 | 56 | 57 |

**Whole runs did not show the gain:** p99 was 35.2 with it and 35.0 without, once each. It makes a fifth more collections, and a sync now keeps one of only two threads.
Nor did the network's turns. We kept it for the others, where it took away two thirds of the harm or more, unless the nodes were overloaded.

## Scheduling

One run of ten variants for each network, at flushes of 15 and 20 ms. [The patch](../../experiments/scheduling) has them.

| Variant | Loopback: p90, usual p99, cores | `--network` |
|---|---|---|
| None | 24.0, 28.7, 1.32 | 45.1, 48.8, 1.39 |
| The judge lets the kernel look at its slice between tasks | 24.0, 29.2, 1.39 | 45.1, 49.5, 1.45 |
| It yields there | 23.1, 28.7, 1.33 | 49.1, 52.1, 1.51 |
| Its threads have long slices | 24.8, 29.4, 1.38 | 44.8, 49.0, 1.43 |
| They run at nice 10, which cannot be undone without a privilege | 22.9, 26.9, 1.33 | 45.5, 48.5, 1.44 |
| One worker | 24.4, 30.7, 1.25 | 47.2, 53.1, 1.31 |
| Three threads; six | 24.4, 28.5, 1.36; 27.1, 35.2, 1.36 | 44.9, 50.3, 1.41; 49.3, 53.5, 1.45 |
| A timer slack of 1 ms for the runtime's monitor, which needs a privilege | 22.9, 27.1, 1.28 | 45.1, 51.2, 1.39 |
| Half as many polls and replies | 24.3, 30.1, 1.30 | 44.8, 49.4, 1.37 |

We had guessed that the judge keeps woken threads from the cores, and that priorities would gain several milliseconds. They gain one at most.
A long time slice does for the monitor what the slack does, with no privilege, and is kept: p90 18.0 against 19.3, 25.1 against 26.9 and 25.5 against 27.1, though no better on the network. On overloaded nodes, one run was worse with it (46 against 39), and the others showed no difference.

## Smaller changes

| Change | Its gain alone |
|---|---|
| The check that the log's file still has its name asks for no times. Once they are read, Linux gives the next write a finer one, and ext4 with no journal saves the inode again. | In a small test, a sync took 388 and 346 µs against 414 and 459, and 27 µs less CPU. |
| A join's reach is narrowed by the clocks' errors alone, and not by whole hulls. | 2.0% of a node on the network, against 5.9. In two replays, 0.12 s against 0.38, and 0.06 against 0.21. |
| A step's verdicts fetch their slots together. | Emitting took 2.2% of a node, against 3.3. In those replays, 0.11 s against 0.19, and 0.15 against 0.14. |
| A long list's items pass a filter one by one, and the few that are left are sought by a scan. The old filter passed every list of 500, so each visit built a table. | The join of `locks` took 13% of a node, against 36. p99 was 10.6 ms against 19.1, once each. The group's index, at 31%, is next. |
| A visit fetches the items of lists ahead too. | `BenchmarkTowers/lists` took 743, 758 and 799 ns an event, against 915, 875 and 886 on the same cores. |
| The pacer leaves a queue that is draining, and meets any other with half the step. One follower's stall, which the other two hid, had taken everyone from 10 to 25 ms. | In five runs over loopback it then never rose past 15 while timed. On the network it still reaches 40 when a node is slow for seconds. |

The judge as a whole is only 2 to 9% cheaper in those replays, with the same verdicts.

| Not kept | Result |
|---|---|
| No zeros ahead in the log, since one sync in twenty writes them and takes 1.3 ms | Every sync is then slower: p50 15.0 against 13.8 |
| Replies every 30 ms, not 20, at a flush of 10 | 0.03 fewer cores, and a usual p99 of 29.5 against 29.9. Senders would sooner doubt a healthy node. |
| Zeros 128 KB at a time | No difference |
| `O_DIRECT` | 30 to 50 µs less CPU for each sync in the small test, and no quicker. Not built. |
| A checkpoint every 10 s, not 2.3 | p99 59 on the network at a fixed flush, against 56 to 70 for other such runs. A restart would replay four times as much. |

## A frozen leader

Its cost had been 130 to 490 ms, though the election takes 55. The election is not what a verdict waits for. In a trace at a flush of 15 ms, counted from the slowest violation's start:

| ms | What happens |
|---|---|
| 14 | Its frame goes to the frozen node. |
| 72 | The new leader commits. |
| 106 | The sender has waited 55 ms and two flushes for an answer, and reaches another node. |
| 117 | The frames of that node's 200 senders are committed. |
| 137 | Two replicas have judged 100 ms of them. |
| 143 | The verdict arrives. |

So a frozen follower costs nearly as much, and the sum is about 95 ms and three flushes. That run gave 145, 126 and 145.
After a fault the pacer is at 40 ms for a few seconds, and the same sum is then 215. We did not meet 490 again. A shorter patience would move senders at every stall of a node, so it stays.
