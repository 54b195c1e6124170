# Ingestion

A bare Raft log had spent most of two cores on sockets at this load, and the nodes must also detect. So the SDK
protocol was designed around the number of packets, and measured alone with `experiments/ingestion`: three 2-core nodes
with no log or detector. `experiments/ingestion/variants.patch` adds the switches used below to f3bc2a1.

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

**Bare ACKs.** The guess was that a reply right after a read would carry TCP's acknowledgement. `ss` showed 298 segments out for 159
replies, and `perf` put 15% of the node in `tcp_cleanup_rbuf`: Linux sends a bare ACK from within the read of every second small segment. Writing
the reply before the read cut that to 0.6%, for as long as every second batch had a reply.

## One reader for many connections

At 10 ms a single epoll reader seemed worth at most 2.2% of a node, and was not built. At 4 ms, waking a goroutine for each batch and
answering every second one would have taken most of a core on a slow host. Now:

- One goroutine reads a whole burst, and the burst makes one entry. TLS needs no path of its own, since it passes on a temporary error.
- Replies come every 20 ms whatever the flush interval, at a phase of each connection's own.
- Reads only peek, and the bytes are dropped after the next reply. Linux sends no ACK for a read that leaves something behind.
- The hello is padded to a whole segment, or Linux would still acknowledge every 536 bytes.

With 200 connections at 4 ms on that host, a node spent 0.16 cores in `recvmsg`, 0.08 polling, 0.08 measuring and queueing, and 0.16 on replies
every 16 ms. `tcp_cleanup_rbuf` was under 0.01.

The first version could hang a connection for good. It left up to 2 KiB unread, and when those were the end of a large packet, the kernel kept
all that packet's memory and so kept the window shut. `TestAdoptedConnectionEchoesAStreamToItsEnd` found it on its second run. A socket is now
emptied whenever more than 2 KiB has been read since it last was.

A frame cost about 40 B on disk beside its events: 17 of header, 6 for the heartbeat, 4 of index, and 11 as its share of key frames and memos. Packing the
bounds' small differences takes 3 off the header, and a key frame every 128 frames takes off 8.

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

### Haste

That budget must suit any machine, so it leaves a quick one half idle. Below it, a node shortens the interval while its frames are applied
within nine tenths of the shorter one. The time to apply covers cores, disk and network in one number, and the runs in
[latency.md](../measurements/latency.md#below-a-10-ms-flush) broke even at about that ratio.

At first each node chose alone. One then sat at 3 ms, and its frames drove the slowest to 15 ms: p99 was 35 ms. Replicas now
exchange wishes, and take the longest.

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
| A slower machine, on which `time.Now` takes 76 ns | 144 to 172 |
| A new frame's body starts as large as the last one (alternating with the row above) | 140 to 154 |

A tower's whole change, with a `Stamp` and six `Receive`s, took 426 to 480 ns in the noisier period. Reading only one of the two
clocks would save about 30 ns, but a step could then not be seen at the event itself.

## A reply that closed its own read

Under the race detector on a busy machine, the test that exchanges every node sometimes never ended: a node would not stop. The stacks
showed one connection closing itself from inside its own read. The reply that is sent just before a read had failed, because the
client had gone, and `Close` waits for reads in progress. Each such client also leaked a goroutine and a socket. Replies are no longer
written from inside a read.
