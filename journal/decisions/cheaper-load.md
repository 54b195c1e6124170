# A load that is cheap enough to find the peak

## The problem

The targets are 10M intervals a second on three nodes of 2 cores, and 15M on three of 8. The towers could not make 6M on cores where the first version's had.
A run whose towers are late measures the towers: between machines their lateness added from 2 ms to 1 s, and a study had to subtract it by hand.

## The cause

After each change a tower called `Status`, to learn its event's seq and reading. `Status` had since learnt to say that a node is silent, for which it reads the steady clock twice.
That is a system call, and then a compare-and-swap on one word that all the program's threads share. The two took 40% of the load's CPU.

## Options

`BenchmarkGenerator` runs the towers and the referee against a sink that discards. Each figure is one run, on a quiet machine, with the two commits of a table in turn.

| 5,000 towers on 8 cores, flushing as an idle sink asks | Millions of changes a second |
|---|---|
| `Status` | 2.2, 2.6, 2.8 |
| **`LastState`, which reads no clock** | 4.9, 5.7, 6.9 |

A node near its peak asks for a flush every 30 ms, so the sink now does too.

| Cores; offered | `LastState` | With the SDK's buffers [prefetched](../../experiments/prefetch-the-sdk/README.md) |
|---|---|---|
| 26; 10M/s. Lateness at p99, ms | 3.6, 2.4, 1.9 | 3.0, 2.2, 2.2 |
| 26; 15M/s. The same | 2,525, 10.5, 7.8 | 13.6, 8.3, 8.4 |
| 8; 6M/s. The same | 67, 5.9, 6.6 | 30, 13, 20 |
| 8; 15M/s. Millions made | 5.2, 5.9, 6.4 | 6.0, 6.5, 6.6 |

The host held the machine's cores back for 12 to 14 s in all during each column's first run.

What is left is about 1.2 µs a change, and mostly cache misses: a worker visits hundreds of towers in turn, and each has some dozens of lines.
I expected a quarter from prefetching, and it gave a tenth at most, so it is not in the product.

| Not built | Why |
|---|---|
| `WithObserver` in place of a new method | The SDK's own goroutines call it too, so the tower would need a lock of its own. |
| Several changes for each visit to a tower | States would come in bunches, which is another load. |
| Fewer and faster towers | Frames grow, which flatters the nodes. |
| Each frame sent several times under other names, as a study did | It needs a way into the SDK, and the copies' branches and clashes are all alike. |

## What follows

- 10M/s on three nodes of 2 cores can be measured on one machine of 32.
- **15M/s on three of 8 cannot.** That leaves the towers 8 cores, and they need 26. It takes load machines, with `--hosts`.
- Results give `p99_less_lag_ms` beside `p99_ms`. The figure that counts still includes the lateness, since a stalled SDK would otherwise hide its own delay.
