# Replication

## Raft, or leaderless

A stream has one writer, so in principle its frames need no leader: write them to any 2 of 3 nodes, and there is no election to wait for.
That was built twice: in the real node, and earlier in a harness with no clients or detector.

### In the real node

[A patch](../../experiments/leaderless-node/README.md) on `3cf4733` ran alternately with that commit, under `skewmon bench` at full load: three nodes of two cores,
fsync on, every verdict checked. Runs lasted 15 s, or 24 s for `failover`. The nodes had their cores to themselves, but other work shared the machine and
its disk, at a load average of 15 to 47. These are all three runs of each, in order. None missed a violation, refused an event or gave a wrong verdict.

| Profile | Design | p50, ms | p99, ms | Worst, ms | Mean commit, ms | Cores, all three nodes | MB |
|---|---|---|---|---|---|---|---|
| `tidewell` | Raft | 14.8, 14.7, 19.6 | 41, 30, 41 | 67, 49, 68 | 6.0, 6.1, 7.4 | 4.0, 4.1, 4.4 | 338, 333, 349 |
| | leaderless | 15.6, 14.3, 19.3 | 35, 35, 71 | 56, 59, 117 | 5.0, 4.7, 6.2 | 4.2, 4.0, 4.3 | 358, 347, 343 |
| `uneven` | Raft | 24.9, 16.9, 18.8 | 64, 37, 41 | 136, 57, 63 | 8.8, 5.8, 7.0 | 4.1, 4.2, 4.2 | 479, 369, 388 |
| | leaderless | 21.5, 16.1, 16.7 | 52, 43, 40 | 79, 100, 56 | 6.6, 5.0, 5.1 | 4.2, 4.1, 4.2 | 492, 409, 368 |
| `failover` | Raft | 20.4, 17.7, 20.5 | 131, 101, 116 | 262, 272, 308 | 15.1, 8.7, 10.7 | 3.1, 3.1, 3.4 | 357, 396, 368 |
| | leaderless | 18.2, 21.1, 20.5 | 81, 88, 88 | 176, 186, 195 | 3.8, 5.6, 4.9 | 3.2, 3.4, 3.4 | 606, 579, 613 |

| The worst verdict around each fault, ms | Killed | Frozen |
|---|---|---|
| Raft, a follower | 52 to 86 | 142 to 192 |
| Raft, the leader | 67 to 112 | 207 to 308 |
| Leaderless, any node | 67 to 117 | 148 to 195 |

- **With no fault it gains little.** It saves a frame 0.8 to 2.2 ms sooner, which put its median ahead by 1 to 3 ms in `uneven` and by nothing in `tidewell`.
  Its p99 was lower in three of the six pairs. In a profile, the log and the links took under a tenth of a node's CPU in either design.
- **It wins when the leader freezes,** by about 100 ms. Every freeze then costs what a follower's does. That remainder is the time that clients take to leave a silent node.
- **The least time between syncs** was tried at 0, 1 and 2 ms, in 6 s runs of `tidewell`: p99 56, 69 and 40 ms; 54 and 37 ms; 44, 50 and 47 ms. Raft had 24, 30, 30 and 48 ms
  between them. The patch has 1 ms.

**What it gives up.** To measure the first three, each node's verdicts were read after a `failover` with 100 towers: three runs with about 200,000 verdicts each, and one of Raft.

| Promise | Without a leader | Raft |
|---|---|---|
| One order of verdicts | 44% to 50% had different numbers on different nodes. Each predicate's own order holds on each node. | None |
| A cursor resumes on any node, with no gap or repeat | A verdict's numbers were up to 20,000 apart, or 3 s of them. The patch's subscribers go back 4,096 and drop repeats, which sufficed in these runs and is no guarantee. | Holds |
| Replicas reach the same verdicts | `from` differed in 7 to 12 a run. In one run, 3 differed in certainty and 1 was not on every node. | None |
| A skipped `seq` is refused with 409 | A node cannot tell it from a batch that is on its way, so the answer is "try again". | Holds |
| Timeouts and rule changes have an agreed place | Each node ticks by itself, so relay waits, `max_silence` and expiry end at different events. Two changes of the rules at once could each win on some node. | Holds |

The likely cause of the third is that the node which receives a frame gives it its clock bounds. A frame that is resent to another node then exists twice, with
different bounds, and each replica keeps whichever it logs first. So a subscriber that moves can see a verdict change, or `from` go back, against P4. The benchmark
failed one of the short `tidewell` runs above, with no fault injected: one subscriber got 4,288 violations where another got 4,289. That was not traced.

**What the patch leaves out.**

- Any size but three nodes and one shard, and changes of members.
- Distrust of the disk (P8), repair, a full disk, and freeing the log. A disk error ends the node.
- A bound on catching up. A returning node pulls as fast as it can, which probably explains its 600 MB.
- Short names for streams that are sure not to collide. With no order to count in, they are hashes.
- One node to send alerts. Each believes that it leads.
- Tests. Only the benchmark's referee has checked it, and it has not met a partition, `verify` or the simulation.

**Raft ships.** The gain is 100 ms on one kind of fault, where Raft is already within the 500 ms that is asked. The price is promises that the contract fixes.
Putting one order back is `sequenced`, below, which has the freeze stall again.

### In a harness

Three designs were built on the same log, sockets and 2 ms batches (`experiments/leaderless`):

- **raft**: the product's replica. Followers forward their batches to the leader.
- **leaderless**: the node that takes a batch sends it to both others, and each tells both how far it has synced. It has no resending, catch-up or recovery, and no order between nodes, so it is a lower bound.
- **sequenced**: leaderless, plus a Raft log of how far each node's batches are saved. It gives one order.

The delay runs from when a batch was due until a node may detect on it, over all nodes. The load is 15 MB/s, about what 1.2M intervals a second make. In `uneven`, one follower takes 80% of it, in bursts. In `kill` and `freeze`, the leader is hit half-way and only the survivors' batches count. Each cell lists three runs of 4 s, with three processes on 2 cores each and one shared disk. The machine was busy (load average 16 to 60), so single tails are noise.

| Profile | Design | p50, ms | p99, ms | Worst, ms | Cores, busiest node |
|---|---|---|---|---|---|
| steady | raft | 1.9, 1.1, 1.6 | 4.9, 5.9, 7.5 | 9, 16, 16 | 0.61, 0.61, 0.60 |
| | leaderless | 1.1, 0.9, 1.1 | 7.1, 5.4, 6.4 | 27, 9, 11 | 0.59, 0.54, 0.54 |
| | sequenced | 2.8, 1.4, 2.2 | 9.1, 6.8, 13.8 | 12, 11, 24 | 0.88, 0.84, 0.76 |
| uneven | raft | 1.5, 1.4, 2.0 | 6.7, 11.5, 10.5 | 16, 23, 27 | 0.72, 0.59, 0.51 |
| | leaderless | 1.0, 1.0, 1.1 | 42.0, 5.6, 9.2 | 73, 9, 16 | 0.60, 0.51, 0.46 |
| | sequenced | 2.6, 1.6, 2.6 | 8.4, 6.7, 9.8 | 11, 13, 34 | 0.93, 0.84, 0.65 |
| kill | raft | 1.9, 1.7, 1.6 | 3.4, 6.9, 6.8 | 10, 17, 11 | 0.56, 0.56, 0.45 |
| | leaderless | 1.2, 1.2, 0.9 | 3.3, 8.6, 5.2 | 9, 20, 8 | 0.55, 0.48, 0.50 |
| | sequenced | 2.4, 1.7, 2.1 | 5.4, 9.3, 8.5 | 10, 18, 14 | 0.82, 0.76, 0.69 |
| freeze | raft | 1.5, 1.6, 2.1 | 80.7, 70.3, 81.1 | 130, 118, 131 | 0.63, 0.54, 0.40 |
| | leaderless | 0.8, 1.0, 1.2 | 3.3, 16.9, 9.0 | 9, 23, 23 | 0.59, 0.47, 0.38 |
| | sequenced | 1.5, 2.6, 2.5 | 65.7, 74.8, 76.3 | 116, 124, 125 | 0.83, 0.70, 0.53 |
| steady, 100 MB/s, one run | raft | 2.7 | 11.0 | 31 | 0.76 |
| | leaderless | 1.1 | 4.0 | 8 | 0.73 |
| | sequenced | 1.9 | 5.0 | 11 | 0.94 |

Leaderless is about 0.6 ms quicker at the median, and wins clearly in one case: a frozen leader, 23 ms against 131. A killed leader costs Raft nothing that shows, because closed sockets start the election at once. The single run at 100 MB/s suggests that the leader's double sending starts to tell there.

`sequenced` costs a third more CPU than Raft, and stalls as long in a freeze.

A variant in which clients write to two nodes themselves was not built: it doubles the frames, which are the main cost.

## A member does not trust its disk

etcd's library assumes that a disk never forgets. The options were a new member ID for each lost disk, which cannot see a restored backup, or having every start ask the other members. The second is what runs; `docs/recovery.md` has the argument.

- "Catch up from a leader that holds a quorum" looked like a second, faster way in. It is not: a quorum that leaves out the returning member is both of the others. So there is one mechanism.
- Withholding votes is not enough. A member that has forgotten its term will acknowledge a deposed leader's entries. So there is no Raft instance at all until the answers are in.
- The library never lowers what it thinks a follower holds. Forcing an election would reset that, at the price of an election for every restart. The leader instead removes and re-adds the member locally, with a phantom voter to hold the quorum size up meanwhile.
- The library's election timer is unseeded, and waits out a lease even when the leader's sockets have closed. It is never ticked on followers; `election.go` replaces it.

## The snapshot is two things

Shipping the machine's files and the retained log as one snapshot would pin gigabytes for as long as the copy took. Here Raft's snapshot only says where the retained log starts, and the log follows as ordinary entries. The machine's files are pulled afterwards, from any peer. A damaged verdict file therefore costs no log and no vote.

## The log

| Choice | Measured |
|---|---|
| `fallocate`, against writing zeros first | A 15 KB write and sync took 0.68 to 0.72 ms, against 0.62 to 0.65 ms (and 0.72 to 0.85 ms on a growing file). Not worth writing everything twice. |
| A checksum for each KiB, against one for each entry | 0.4% more disk. A checked read of 150 bytes takes 1.4 to 1.5 µs from the page cache, whatever the entry's size. |
| An index file for each segment | Opening 900 segments with 5.4M entries takes 0.10 to 0.11 s from the page cache (`BenchmarkOpen`). |
| Freeing space 4 MiB at a time | Every design first showed a p99 of 25 to 55 ms, which was put down to the busy machine. The larger cause was three nodes deleting 64 MiB at once on a disk mounted with `discard`. In a test of that alone, the worst sync took 18, 22 and 35 ms, against 3, 4 and 14 ms in steps. Raft's p99 went from 23 and 42 ms to 12 and 14 ms in alternate runs. |
| Holding proposals while a round is in flight | 61% of the leader's CPU was system calls, paid for each round and not each byte. Rounds took it from 0.74, 0.76 and 0.80 cores to 0.62, 0.60 and 0.64, with the median 0 to 0.5 ms later. |

## What the simulation found

10,000 seeds of each of its two workloads pass at commit a8aa210, and again at f247ccf. The first time, they held 765,649 faults, 473,114 elections as counted by each member, 9,138 copied checkpoints and 3,054,460 verdicts checked by the oracle.

| Found by | Fault | Cause |
|---|---|---|
| Storm | A member could vote twice in a term | With its newest meta slot damaged, it took its term from the log but kept the vote of an older term. |
| Storm | The group waited for an operator after a single lost disk | A refilled member said that it was ready before its "lost" mark had been cleared on disk. The next wipe, with a power cut, showed two losses. |
| Storm, 3 of 100 seeds | True violations ended as `uncertain` | Retention let a relay's history expire while a lagging pair still had to walk through it. |
| Storm, 8 of 6,000 seeds | An `all` rule's violation lay in a clear span | A fault of the detector, around restarted processes. The replicas agreed. |
| Storm, 1 of 20,000 runs at c944a36 | **Committed entries were lost** | A starting voter of four was content to hear two others, since two quorums of four share two voters. But the leader had removed one of those two, and had gone on to commit with the silent one alone. Emptied, it then helped the two to elect a leader without those entries. The earlier 20,000 runs had not met it; a change of timing did. |
| Storm, 1 of 20,000 runs at c944a36 | The group waited for an operator after a single damaged disk | Another member's reset of its log had failed while deleting old segments. The second try deleted the new one, and then the power went. |
| Script | With 700 ms syncs, an election took four ballots | The candidate gave up before the voter could save its vote. |
| Script | With a 300 ms round trip, nothing was ever committed | Each new leader stepped down for want of a quorum before its first answers could arrive. |
| Script | On that network, eight split votes in a row | The tie-break between two candidates applied only just after the leader was lost. |
| Fuzzing | An unknown entry type was accepted from the wire | It was not checked. |
| Reading | On a lone node, one flipped bit deleted all later history | The log was cut at the damage before it was known that anyone could refill it. |

Two other failures were the checker's own: it counted a vote that had been neither saved nor sent, and it audited a member one step too early.

To see whether the simulation can fail, ten bugs were planted, one at a time:

| Planted bug | Failing seeds of 300 | Failing scripts |
|---|---|---|
| The log is not synced | 197 | 2 |
| A checkpoint's files are not synced | 84 | 0 |
| No floor | 28 | 3 |
| Joining without hearing anyone | 11 | 3 |
| Hearing one peer is enough | 4 | 3 |
| The leader remembers what a restarted member held | 3 | 0 |
| A heartbeat's commit index is believed | 1 | 0 |
| Keeping one's own term | 0 | 0, now 2 |
| Voting in the recovered term | 0 | 0, now 1 |
| Acknowledging before the write | 0 | 0, now 1 |

The last three need several events within a millisecond or two, which random faults seldom give. Each now has a script.

## How long a restart takes

| After | From the start of the process to `/readyz` | Commit |
|---|---|---|
| An hour of 150,000 changes a second on a lone node with 2 cores: 632M events in 6.9 GiB | 0.40 s with its files out of the page cache, and then 0.34 and 0.16 s after kills | 64b5216 |
| Up to 4 s away from three nodes at 215,000 uneven changes a second, in a 20-minute `verify` run | 25 s at worst, on busy cores. It must also catch up while the load goes on. On cores that were overloaded at 1.2M a second, a wiped node was not ready after 3 minutes. | 5b61089 |

The first is `skewmon bench --nodes 1 --rate 250 --per-connection 100 --subscribers 1 --channels 256 --duration 60m --keep-data`, and then `skewmon node` on that folder, with no load.
