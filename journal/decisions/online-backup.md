# A backup is of one moment, fixed by a mark that calls between shards carry

## The problem

A backup stopped each node in turn, and archived its folder. A cluster of three had no spare replica meanwhile, and an archive opened only at its own address.
The archives were also of different moments. One shard could hold copies of events that their home lacked, or be from before a split that another had seen.
Most bugs of restoring came from that.

## Fixing the moment

A backup is each shard's log up to some entry. Those are of one moment if nothing before one shard's end came from after another's.

| Option | Why not, or why |
|---|---|
| Take each shard's commit index at about the same time | Copies get ahead of their homes. With one slow replica, each of three runs of six backups had some: up to 70 events ahead in those that I read. |
| Pause the copying, mark each shard, and resume. This was the plan. | Not built. Verdicts across shards would wait for the slowest shard. A pause needs a lease, and must reach a new leader. Seals, contests and the alerts' cursor cross shards too, and each would need it. |
| Cut by the cluster's time | Its bounds can be wider than the time that a copy takes. |
| **Carry the mark on every call between shards** (chosen), as in Lai and Yang's snapshot | Nothing waits but for one commit in its own shard, and nothing is left to release. |

The mark is a number in each shard's replicated store, so the log needed no new item. A node knows the highest that it has applied or heard of, and `Group.Commit` commits that first.
That is one place for all that crosses shards, also for whatever is added later. Senders' frames and ticks do not pass there. A tick says how far other shards have copied, so it says "not at all" while a mark is owed.

Rules and rosters spread by gossip too. The plan had shard 0 hold off their changes. It is simpler to compare each shard's versions before and after the marks, and to try again if they differ.
A move needs nothing, since a restore deals the shards out afresh.

## Copying

Before the marks, every replica opens the files of its saved checkpoint and its log, and stops shredding what expires. No new checkpoint is made, so the judge never stalls for a backup.
The command then asks for 1 MiB at a time, from the holder if it can reach it, and otherwise through any node.

- **All three replicas lend,** so a lost node costs only its shard's copy so far. One stream from one node would need no lease, but any failure would begin the whole backup again.
- **The command checks by the checksums of the first write,** not by ones taken as it reads. So it also finds damage on the node's disk, and turns to another replica.
- **A backup could have emptied the history.** Held files lower the free space, a shard answers that by expiring more, and that frees nothing. So held bytes count as free, and a node drops its loans once they are half of its room.
  The first test of that proved nothing: the disk in memory frees a deleted file at once, even if it is open.

## Restoring

Each node works out the same roster from the backup and `--peers`. It passes for the old one's successor, since shard 0's log still has that. Raft's members are set as of the last entry, as in a split.

The cluster's identity serves three ends, which a restore has to part:

| For | After a restore |
|---|---|
| Peers | Always new, so no old node can join or overrule it |
| Cursors | The 20 bits that they hold are kept. Eras already tell a lost verdict from a kept one. |
| Clients | New, or a copy made for study could acknowledge real events. After a disaster that would mean restarting every sender, so `--replace` keeps it. |

I tried to infer `--replace` from the addresses being the old ones. But the old cluster may have moved since, and be alive, and its clients still try those addresses.

The identity is a hash, since the nodes are restored apart. So a second restore of one backup on the same nodes has the identity of the first among nodes. For clients it [no longer does](../bugs/second-restore-same-identity.md).
Its folders are marked as put back, so two of them wait beside a survivor of the first, as archives would. To refuse it outright, the nodes would have to exchange random numbers at their first start.

## What the next release needs

A restored folder is one whose nodes were all killed at the mark, and its `release` file names the backup's protocol, not the restoring program's. So the next release opens it as it must open any folder.
It is the easy case: all replicas have the same checkpoint and the same log, and every verdict that was read is [in that log](saved-verdicts.md). It must also:

- read format 1 of `backup.json`, and the roster in it;
- raise `transport.Version` with any format of a shard's files, since that is how an older program knows to refuse a newer backup;
- keep a backup made by this release among its test data. There is none yet, because the formats may change until the release.

A checkpoint at the mark itself would spare the replay. But it stalls the judge on every replica at once, and a replay is needed for `kill -9` anyway.

## What this makes needless

A restore from `skewmon backup` needs none of the following. Nothing was deleted, because the third release's documented archives must still open, and they need all of it.

| Code | It is for | It can go |
|---|---|---|
| `node/repart.go`, `shard/rejudge.go`, and `Lost`, `Redone` and `Rejudged` in the roster | A parent from before a split, with a child from after it | Once such archives may be refused. Rosters that have gates must still be read. |
| `ferry/renumbered.go` | A copy that is ahead of its home | Not while `trust-disk` can take one shard back |
| `node/rival.go`, `rollcall.go`, `placement/rival.go` | A shard 0 that is older than the others | Likewise |
| `node/apart*.go`, `placement/apart.go` | Old folders that run while the newer are away | In part. Disk snapshots can still cause that, so it must be noticed, and the copy kept. Choosing a side by polls and witnesses, and stopping the other, could give way to an operator's choice. |

[`no-witness-left`](../bugs/no-witness-left.md) was a stall in that choosing, and has its own fix. A restored cluster cannot meet it through its old nodes, since they never talk.

## Figures

These are from 12 cores of a machine whose other cores and disk were busy. The backups went over loopback to the nodes' own disk, and were read from its cache.

| `benchmarks/backup after` | Size | `backup` | `restore` as one node | Its start |
|---|---|---|---|---|
| 3 nodes, 1 shard, 12 towers for 3 s | 1.4 MiB | 0.05 s | 0.02 s | 0.6 s |
| 6 nodes, 4 shards, 400 towers for 55 s, `--rate 0` | 1.0 GiB | 1.1 s | 0.7 s | 1.1 s |

So `--rate` sets the time: by default 32 s for each GiB that one node gives. A node spends about 1.4 ms of CPU on a MiB, mostly in writing to the socket. A buffer of 256 KiB in place of 32 gained nothing.

The aim was a live p99 within 20%, at 600 towers. Separate runs of 7 s (`benchmarks/backup beside`) varied too much to show that. No verdict was missed, wrong or uncertain in any.

| p99 ms, alternating | No backup | With backups |
|---|---|---|
| Loopback, 64 MiB/s | 43, 58, 42 | 115 (the load itself was 35 ms late), 58 |
| The same, into memory | 43, 40 | 52, 38, 56 |
| Loopback, 32 MiB/s | 29, 43 | 42, 43, 55 |
| `--network`, 64 MiB/s | 61, 66, 77 | 89, 80 |
| `--network`, 32 MiB/s | 90, 123 | 74, 65, 69 |

So one run took turns of 2.5 s, nine for each rate, by stopping and continuing the commands. A follower on each node timed three towers' violations, about 38,000 for each rate.

| ms | No backup | 32 MiB/s | 64 MiB/s |
|---|---|---|---|
| Loopback: p50 | 21.0 | 21.3 | 20.8 |
| Loopback: the median turn's p99 | 43 | 44 | 52 |
| Loopback: p99 of all turns | 47 | 55 | 52 |
| `--network`: p50 | 42.9 | 44.1 | 44.4 |
| `--network`: the median turn's p99 | 65 | 72 | 85 |
| `--network`: p99 of all turns | 125 | 105 | 337 |

The last row is probably the followers' own lag, since they shared a core with the command, and the benchmark's worst delay in that run was 137 ms.
My first default, 64 MiB/s, costs 19 to 31% in the median turn. 32 MiB/s costs 2 to 10%, and is the default. Not measured: a cold cache, TLS, and a real network.

## An independent test

Three nodes with three shards and TLS took about 30,000 events a second. Nothing broke.

| Trial | Result |
|---|---|
| A source is killed during the copy; a backup while it is down | Both finished. |
| The command is killed; it gets SIGTERM | `restore` refused the folder; the folder was empty. |
| A log cut by a byte, a changed byte, a missing checkpoint, a cut manifest, another backup's manifest | Each was refused with the file's name, and left no data. |
| All nodes are killed, and restored with `--replace` from the backup that lost its source | An earlier range had the same report and verdicts. The running senders went on, and the lost 10.65 s was a `gap`. |
| Cursors | One from before the backup worked. One from after it was refused, also once the cluster had passed it. |
