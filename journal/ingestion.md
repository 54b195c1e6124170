# Ingestion

A bare Raft log had spent most of two cores on sockets at this load, and the nodes must also detect. So the SDK
protocol was designed around the number of packets, and measured alone with `experiments/ingestion`: three 2-core nodes
with no log or detector. `experiments/ingestion/variants.patch` adds the switches used below.

The machine was a shared 32-vCPU VM with a load average of 15 to 60 from other work. Each figure is one run of 4 to 10 s.

## Cost of 600 connections

| Variant | Cores a node | Cores for the clients |
|---|---|---|
| **Aligned flushes every 10 ms, a reply to every second batch** | **0.45** | **2.6** |
| A reply to every batch | 0.58 | 3.0 |
| Flushes at random phases | 0.69 | 3.0 |
| Every 5 ms | 0.59 | 3.0 |
| Every 20 ms | 0.23 | 1.3 |
| 20 processes a connection, every 5 ms | 0.22 to 0.26 | 0.8 |
| 50,000 processes on 50 connections, a heartbeat a second | 0.17 to 0.22 | 0.8 |
| 2,500 connections, 5M changes a second, paced to 40 ms | 0.38 to 0.43 | 5.0 |

Part of that is the cost of going idle. With one core kept busy, as the detector keeps it, the first row cost 0.30.

**Replies go out before the read.** The reader writes replies itself, which needs no wake-up. The guess was that a reply right
after a read would carry TCP's acknowledgement. `ss` showed 298 segments out for 159 replies, and `perf` put 15% of the node in
`tcp_cleanup_rbuf`: Linux sends a bare ACK from within the read of every second small segment. Writing the reply when the reader
wakes, before it reads, cut that to 0.6% of a real node. In alternating runs the cost beside the busy core went from
0.24–0.39 to 0.29–0.31 cores; the lowest of the former came from a disturbed run.

**One epoll reader was not built.** On a real node with 200 connections, ingestion took 23% of the CPU time: 12.6% writing
replies, 4.3% in `recvmsg` and 4.2% measuring and queueing frames. A single reader would save at most the 2.2% in the
runtime's poller and the empty reads, and would need its own path around TLS.

## The flush interval

`tidewell` for 8 s, with the whole system:

| Flush | p50 ms | p99 ms | Busiest node, cores | Bytes an interval |
|---|---|---|---|---|
| 7.5 ms | 20.0 | 49.2 | 1.55 | 15.1 |
| **10 ms** | **15.7, 16.7** | **32.9, 29.4** | **1.29, 1.49** | **13.3, 13.2** |
| 10 ms at random phases | 14.7 | 36.8 | 1.65 | 13.3 |
| 15 ms | 20.1 | 39.0 | 1.14 | 12.3 |

A node picks the shortest of a few intervals whose batches and frames fit a budget per core. The steps are few so that nodes
agree, and neighbours' frames arrive together.

## Clients that made a slow cluster slower

The first full-load runs never recovered from a stall. The clients had four parts in that, besides
[wide bounds](clock-bounds.md#queueing-must-not-widen-bounds).

| Cause | How it showed | Fix |
|---|---|---|
| A client left any node that saved nothing for a second, and resent to the next. | Connections per node swung between 0 and 1,200. | A node says when it is behind, and a stalled client moves only to one that is not. |
| The interval followed the frames received, which fall when clients' windows are full. | It stayed at 5 ms throughout. | A node that is behind asks for up to 40 ms. |
| Stamps were recorded whole once the sender had waited 60 ms. | An interval took 26.5 bytes, not 13. | Only after 280 ms, and only if the receiver is not held up too. |
| Each process sent its whole backlog at once. | The detector reread neighbours' history from disk. | A window of 250 ms of history, which grows while acknowledgements are quick, and to fit a slow disk. |

A node also avoids an interval at which it keeps falling behind. At first two episodes were enough, and one of three nodes then
spent a whole run at 15 ms (p99 38.7 ms). It now takes three separate ones.

## Failover

A timeout that moves the client must be long, or an election sends everyone hopping. Here doubt only starts a search.
The client moves when another node says that it is ready and the doubt still stands, so the timeout can be 75 ms.

Time to the next saved event, against test nodes with no Raft: 21 ms when killed, 74 ms when frozen, 131 ms when cut off from its
peers, and 1.13 s when it answers and saves nothing. In `failover` at a quarter of the rate, the worst verdict took 132 to 163 ms after a kill,
151 ms after freezing a follower, and 236 and 305 ms after freezing the leader.

A refusal ends a numbered *lane*, and frames already under way on it are dropped. The refusal is held until the lane's
earlier frames are settled. Otherwise an overloaded client would resend those for ever without learning that they were saved.

## Set

| Version | ns |
|---|---|
| `time.Now` under a mutex, for comparison | 60 to 79 |
| First | 158 to 175 |
| `Field` in four words, so that it travels in registers | 147 to 167 |
| The same binary, in a quieter minute | 120 to 127 |
| No `defer`, and integers encoded in line (alternating with the row above) | 115 to 122 |

A tower's whole change, with a `Stamp` and six `Receive`s, took 426 to 480 ns in the noisier period. Reading only one of the two
clocks would save about 30 ns, but a step could then not be seen at the event itself.

## A reply that closed its own read

Under the race detector on a busy machine, the test that exchanges every node sometimes never ended: a node would not stop. The stacks
showed one connection closing itself from inside its own read. The reply that is sent just before a read had failed, because the
client had gone, and `Close` waits for reads in progress. Each such client also leaked a goroutine and a socket. The close now runs
apart from the reader, and `TestReplyThatFailsInsideAReadDoesNotWaitForThatRead` fails without that.
