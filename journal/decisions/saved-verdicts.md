# Verdicts are saved in the log, once two replicas have reached them

## The problem

The verdicts since a replica's last checkpoint, up to 10 s of them, were in no file. A restart made them again from the events. That is right only while the judge is
the same, so each release had to carry a frozen copy of the last one's judge, and a judge that restored its state wrongly would have changed what readers had seen, unnoticed.

A verdict already waited for a second replica's digest ([bugs/wrong-replica-serves.md](../bugs/wrong-replica-serves.md)). The aim was to commit it as well, for at most 3 ms more of p99 on `bench --network`.

## The design

1. Every replica judges into its verdict log, as before. A follower sends its digest to the leader alone: two messages in place of six.
2. The leader proposes the verdicts up to a digest that matches its own, as one item: `Verdicts{After, Last, Input, Era, Data}`. `Data` is the bytes of the verdict log, so nothing is encoded twice.
3. The item applies only if `After` is the last saved ordinal. A replica compares it with its own bytes, and raises the ordinal up to which readers may go. That ordinal is all that a reader knows of.
4. If the bytes differ, the batch prevails. The replica cuts its verdict log back, writes the batch, and appends its own verdicts of the entries after `Input`. Its digest still covers what its judge found, so if it is alone in that, it is outvoted and rebuilt.

A batch spells each predicate at its first use in a step of history. The test of a power cut reads the batches into an empty verdict log, with no judge and no checkpoint.

## Agree first, or overlap?

The first plan overlapped the two waits: the leader proposes at once, a replica accepts only a batch equal to its own, and a later batch replaces a refused one.
That fails at its purpose. After a crash of all nodes, a new judge finds a last batch that differs from its output. It cannot tell a wrong leader's batch, which nobody read, from a right one that was read.
If only seconded batches are proposed, every batch in the log is final.

I expected that to cost a hop. It costs far less, because followers see a commit a hop before the leader does. They finished judging 0.56 ms before it, so their
digest arrives as the leader finishes: 0.09 ms later at the median, and 0.37 ms in the mean.

## Figures

Three nodes of two cores each and the load had 12 cores to themselves, on a machine whose other cores and disk were busy. `deliver` is the mean time from judged to read.
Runs alternated, and lasted 7 or 8 s. No verdict was missed, wrong or uncertain in any.

| `--network`, 60 towers | p50 ms | p99 ms | `deliver` ms |
|---|---|---|---|
| Digests alone | 14.3, 14.8, 14.8 | 30.5, 32.1, 31.2 | 1.18, 1.23, 1.22 |
| Saved (chosen) | 17.2, 16.5, 17.3 | 32.5, 31.8, 33.2 | 3.44, 3.37, 3.34 |
| Saved, on another seed | 17.0, 17.9 | 33.4, 33.7 | 3.22, 3.19 |
| The same, proposed without a second | 17.5, 16.9 | 33.0, 35.1 | 2.99, 3.06 |
| The same, not waiting for the leader's write under way | 18.8, 19.4 | 35.6, 36.6 | 3.39, 3.36 |

So saving costs 2.2 ms in the mean, and 1.3 ms of p99 at this load. Overlapping would win back 0.2 ms. A round of its own for each batch made every commit slower.

| Loopback, 600 towers | p99 ms | `deliver` ms | Bytes an interval | Cores a node |
|---|---|---|---|---|
| Digests alone | 82, 33 | 1.10, 0.68 | 13.7, 13.6 | 1.21, 1.26 |
| Saved | 60, 56 | 2.84, 2.31 | 15.8, 15.8 | 1.27, 1.22 |
| Released when the judge gets to the batch | 50, 45 | 3.25, 2.60 | 15.8, 14.6 | 1.34, 1.30 |

Releasing at the commit gains only 0.3 ms here. It is kept for a judge that is behind: the batch joins the log's end, so each verdict would wait out that lag twice.
Making a batch and comparing it takes 8.5 ns a verdict (`BenchmarkExportAndCompare`). The patches are in [experiments/saved-verdicts](../../experiments/saved-verdicts).

At full load on the network, one binary's p99 varied from 61 to 158 ms on this machine, so only `deliver` says anything:

| `--network` | Digests alone | Saved |
|---|---|---|
| 200 towers | 1.1, 1.1 | 5.4, 4.4 |
| 600 towers, with the simulated network itself 4 ms late at p99 | 2.0 | 7.8 |
| 12 towers, all on four shared cores; p99 was 32 to 37 ms, and then 35 to 47 | 0.7 to 1.1 | 3.2 to 4.4 |

A quiet machine of 32 cores then compared the commit with its parent at 600 towers, in turns of 10 s. **The limit is missed.**

| p99 ms | Digests alone | Saved |
|---|---|---|
| Loopback | 289 on a starved host, 38, 40 | 67, 40, 42 |
| `--network --ramp` | 136, 104, 105 | 140, 134, 134 |

That is more than the commit takes. Frames were then held for up to four flushes, so a longer flush interval would explain the rest, but the intervals were not recorded.

A trace of the run with 12 towers showed where it goes: 0.37 ms for the second, 0.12 to propose, 3.0 for the commit to reach a follower or 3.5 the leader, and 0.08 to release.
The least possible is a hop and a sync for a follower, about 1.05 ms there, and 1.7 ms for the leader. The log was taking 1,500 other entries a second, for 6,000 changes.
So the cost is that of any commit, and falls only as that does.

At 600 towers on the network, a verdict took 23 bytes of the log. Batches added 22% to its bytes and 23% to its entries, where I had expected 11%: wide clock bounds give more `possible` violations.
With 30 towers, the worst delay of `failover` was 152 and 207 ms before, and 160 and 156 ms after.

## What was not built

| Option | Why not |
|---|---|
| Only batches write the verdict log, and the judge's output waits in a queue | It needs no cutting back. But verdicts could be read only once the batch is applied, and the queue needs a second table of predicates, or names in every batch. |
| The leader judges entries before their commit, so that both commits overlap | It would hide the whole cost. But its batches cannot be seconded first, and a deposed leader must go back to its checkpoint. |
| Each replica syncs its verdicts to a file of its own, and then tells the others | It saves a hop or two. It is a second log, whose ends must be reconciled after a crash. |

## What went wrong on the way

- **A slow leader held back every node's verdicts,** since only it proposed. Before, any two replicas could confirm each other. The lead moves only from a replica that is 300 ms behind.
  A leader that has not matched a digest in 20 ms now passes it to the other follower, which proposes. Followers repeat a digest that stays unsaved, which also makes up for lost ones.
- **The digest left out the predicates' names.** Two replicas could have agreed on verdicts about different processes, and the batch would have spread the leader's. It now covers them.
- **A cursor has an era,** which began at the judge's count. A batch therefore stays within one era, and names it.
- **Expiry could take verdicts that nobody could yet read.** A step now waits until its verdicts are saved. That also keeps a batch's predicates from being renumbered under it.
- **An earlier release's verdicts** may be gigabytes, and a damaged replica may have replayed them wrongly. The first batch after an upgrade has only their count and checksum.

## What is left

A change of judge needs more than this: see [handover.md](handover.md).

- A split takes its gate, and indexes by time, at the judge's count. Overruling verdicts from just before a split does not move those.
- A bit that flips in the proposer's memory after the digest was taken reaches all replicas, as it would in an entry of events.

## An independent test

All runs shared five cores of a busy machine, mostly two at a time. `verify` made 6,000 changes a second, and every promise that it tested held.

| Seed | Shards | Faults | Violations checked | Slowest |
|---|---|---|---|---|
| 9101 | 1 | 38, of nodes, disks, links and subscribers | 292,283 | 3.9 s |
| 9103 | 3 | 40 of those | 269,731 | 1.9 s |
| 9105 | 3 | 29, of any kind | 196,068 | 2.2 s |

Three runs of `test/blackbox -rate 300` checked 1.9M violations under 32 faults. They found only [four long spans](../bugs/held-without-shard-0.md#two-more-findings).
A fourth, seed 12 on one shard, did not finish: beside `verify`, a node with an old copy of its disk had applied only 97,291 of 131,122 entries after the 30 s allowed. In another run a wiped node took about 28 s.
Replay is no slower than before. Alone on those cores, the first 13 faults of that seed took 86 s on this build and on 9201efca. Both runs were stopped there.

Four clusters of ddd3f41 were killed with `kill -9` under 600 changes a second, and upgraded. Two had one shard, and two had three. In one a node had been down for 6 s, in one a node came back empty, and one was killed again when first ready.
Each then had a node wiped, and all killed once more. Three followers that resumed by cursor got just what every node gave at the end, as did reads after 36 old cursors. None of 17,506 violations was missed, wrong or repeated, and no event was lost.
