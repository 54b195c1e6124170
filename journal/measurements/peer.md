# NATS JetStream as a peer

`go run . compare` in `benchmarks/nats` runs skewmon and NATS 2.15.3 alternately, on the same cores. `go run . measure` runs NATS once with any
settings. NATS has three replicas on two cores each, and `sync_interval: always`. Current figures are in [docs/performance.md](../../docs/performance.md).

**How far to trust these.** Runs lasted 5 s, on 16 cores of a 32-vCPU virtual machine whose other cores and disk were doing other work. One setting gave a
p99 of 26, 38 and 35 ms, so a difference of under a third is a hint and no more. Every run is listed.

## Faults in the first version

| Fault | Favoured | Now |
|---|---|---|
| Records were zeros, and NATS compresses a message of over 8 KB before its Raft log and its network see it. The same compressor (S2) takes 0.2% off real frames. At 30M/s, the first version's p99 was 244 ms, and this one's 944 to 1,701. | NATS, in large messages | Random bytes |
| A record had 11 B. Real frame bodies have 9.2 B an event in `tidewell`, and 8.5 in `peak`. | skewmon | 9 and 8 B |
| The servers put the consumer on any node, and a follower hears of a commit late. | skewmon | It is on the stream's leader. The comparison uses the stream's own republishing, which is cheaper still. |
| Each tower's messages went to its stream's one subject, so no consumer could have chosen a tower. | NATS | `--subjects` |

NATS is still spared some of skewmon's work: its reader cannot resume after a failure, and it does not look for resent messages. At 600 connections it has one subject.

## Delay at 600 connections

1.2M records a second. A window of one lets a connection have one unacknowledged message, so its flushes slow down by themselves under load. Fast batches
were acknowledged every 100 messages. Unless a row says otherwise, connections flush together, streams republish, and `GOGC` is 400.

| Publishing | Flush, ms | Streams | Other settings | p99, ms |
|---|---|---|---|---|
| Fast batches | 25 | 3 | A consumer; acknowledged every 10 | 47 |
| | 25 | 3 | | 50 |
| | 15 | 3 | | 59 |
| | 15 | 3 | Flushes staggered | 162 |
| | 10 | 3 | | 83 |
| | 15 | 1 | | 26, 38, 35 |
| | 15 | 1 | A consumer | 69 |
| | 15 | 1 | `GOMAXPROCS=4` | 37, 36 |
| | 12.5 | 1 | `GOGC=1600` | 63 |
| | 12.5 | 1 | `GOGC=1600`, flushes staggered | 56 |
| | 12.5 | 1 | `GOGC=1600`, `GOMAXPROCS=4` | 30 |
| | 10 | 1 | | 39 |
| | 10 | 1 | `GOMAXPROCS=4` | 36, 29 |
| A window of one | 10 | 3 | | 41 |
| | 10 | 3 | `GOMAXPROCS=4` | 40, 47 |
| | 10 | 1 | | 34 |
| | **10** | **1** | **`GOMAXPROCS=4`** | **29, 30** |
| | 10 | 1 | `GOGC=800`, `GOMAXPROCS=8` | 26, 34 |
| | 7.5 | 1 | `GOMAXPROCS=4` | 28, 36 |
| | 5 | 1 | `GOMAXPROCS=4` | 36, 27 |

The comparison uses the bold rows of these tables. Here several are as good as each other, at about 30 ms. One stream beats three, probably because all the frames of a flush then share their syncs.

## Highest load

Fifty towers share a connection, as in `peak`, and each makes 2,000 records a second. Unless a row says otherwise, flushes are staggered, three streams
republish, `GOGC` is 400 and `GOMAXPROCS` is 4.

**A subject for each tower.** Each tower has its own messages, so a consumer could select it. The cost follows the messages, so the best flush is about the longest that 100 ms allows.

| Load, M/s | Batches | Flush, ms | Other settings | p99, ms |
|---|---|---|---|---|
| 6 | Fast | 50 | `GOMAXPROCS=2`, a consumer | 102 |
| 6 | Fast | 50 | `GOMAXPROCS=2` | 85 |
| 6 | Atomic | 50 | `GOMAXPROCS=2` | 61 |
| 10 | Fast | 60 | | 128 |
| 10 | Atomic | 75 | | 111 |
| 10 | Atomic | 60 | | 92 |
| 10 | Atomic | 60 | `GOMAXPROCS=2` | 159 |
| 10 | Atomic | 60 | `GOGC=800`, `GOMAXPROCS=8` | 137 |
| 10 | Atomic | 60 | One stream | 200 |
| 10 | Atomic | 60 | Six streams | 93 |
| **10** | **Atomic** | **50** | | **89** |
| 10 | Atomic | 50 | Flushing together | 108 |

**One opaque message for 50 towers.** NATS then only moves bytes, and no consumer can select a tower. Its nodes use little over half of their cores when it
fails, so the limit is probably the disk, which all three share and on which each writes everything twice.

| Load, M/s | Window | Flush, ms | Other settings | p99, ms |
|---|---|---|---|---|
| 20 | 1 | 20 | `GOMAXPROCS=2`, flushing together | 92 |
| 20 | 1 | 20 | The same with a consumer | 76 |
| **24** | **1** | **20** | | **71** |
| 24 | 1 | 20 | Six streams | 247 |
| 24 | None | 40 | | 646 |
| 30 | 1 | 20 | | 998 |
| 30 | 1 | 20 | A consumer | 1,701 |
| 30 | 1 | 10 | `GOGC=800`, `GOMAXPROCS=8` | 944 |

## Stall

NATS waits 4 to 9 s before an election, and no setting changes that. Its stall runs to the next acknowledgement, and skewmon's to the worst verdict after any node's kill.

## The first comparison

`compare --quick` at `bf1997a`, on the same shared machine, with other benchmarks taking turns between its runs. Those runs took 163 s in all.

| | skewmon | NATS | Ratio | Aim |
|---|---|---|---|---|
| p99 at 600 connections, ms | 43.7 | 33.9 | 1.29 | 0.25 |
| Highest load, M/s, with a subject for each tower | 3.8; not 4.8 | 9.0 at 79 ms; not 11.3 | 0.42 | 2 |
| The same, with opaque messages | | 22 at 82 ms; not 27.5 | 0.17 | |
| Stall, ms | 147 | 4,068 | 0.036 | 0.1 |

## Runs of the first version

These had the faults above, and lasted 6 s on a busy machine.

| Towers to a connection | Setting | p99, ms |
|---|---|---|
| 1 | A window of one, 10 ms | 87 |
| 1 | Plain publishing, 25 ms, three streams | 222 |
| 1 | Fast batches, 10 ms | 92 |
| 1 | Fast batches, 25 ms, three streams | 66, and 34.4 in 60 s on a quiet machine |
| 50 | Atomic batches | 51 |
| 50 | One message for all | 18; at 5M/s, 94; at 10M/s, 499 to 937 |
| 50 | The same on three streams and a quiet machine | At 5M/s, 15; at 10M/s, 19 |

Its peak was first taken to be 5M/s, which was far too low.
