# Upgrading the judge without moving a cursor

[The bridge](bridge.md) has since taken the place of the frozen judges.

## The problem

A verdict's cursor is its ordinal, and each replica numbers verdicts by running the judge on the log. Verdicts reach the disk only with a checkpoint,
every 10 s or 32 MiB, and each replica takes its own at a different entry. After `kill -9`, the verdicts since then exist only as "what the judge makes of these
entries", and subscribers hold cursors into them.

The second release changes what the judge concludes, and in what order. To see how much that matters, logs that the first release wrote under load were
given to both judges, when the new one had only its work accounts and its new clock doubts:

| Load, 12 s | Verdicts | Cursors that name another verdict |
|---|---|---|
| `--rule distance`, wide bounds, a pause | 71,465 | 290 |
| `--rule pairs`, a pause | 162,298 | 13,973 |
| `paused` | 41,742 | 1,121 |
| `uneven`, a clock spike | 26,980 | 0 |

Replicas that replay from different checkpoints would also differ from each other, for good.

## Options

| Option | Why not |
|---|---|
| Keep the verdict files past the checkpoint, and replay silently up to their end | The newest block, up to 64 KiB, is only in memory, and the rest is not synced. The new judge's state would also not match what was published: it would repeat some violations and skip others. |
| Replay with the new judge from the newest checkpoint, and start a new range of cursors | Subscribers get up to 10 s of verdicts twice, some with other content, and old cursors name nothing. |
| Ask for a clean stop | The first release saves no checkpoint when it stops, so a clean stop is a kill. |
| Have the operator run the old binary to drain the log | Ticks never stop, so there is always a tail. |
| Keep the old behaviour behind switches in the new judge | Every fix would need one, and the order of verdicts depends on the schedulers that were to be deleted. |
| **Carry a frozen copy of the old judge** | Chosen. It is the only one that keeps every cursor. It costs 9,900 lines that nobody needs to read. |

## What had to be frozen

The first plan froze only `track` and `detect`. That is too little. Retention seals silent processes and decides what a late walk can still read, so it changes
verdicts. So does the hash that classes states, since collisions count as work, and work decides the order. The copy is therefore a whole state machine: conditions,
tracks, detector, history index and retention. That also made the seam simple. It takes a checkpoint of format 5 and entries of version 2, and gives a checkpoint of
format 5, which the present machine must be able to open anyway. A crash in between leaves an ordinary checkpoint of the first release.

It still shares the codecs of events, entries and verdicts, and the parser of rules. The archives in `released/testdata` guard those.

Readers, reports, relay hints, traces, parallel work, prefetching and the cache's tuning were cut. That took `track` from 3,191 lines to 2,485, but `detect` only
from 6,138 to 5,758: its shortcuts and schedulers all count work, so they decide the order. After the cuts, five logs of 0.3 to 2.3 million events (those above,
and `storm`) were replayed from their first entry. Each gave the first release's own checkpoint, byte for byte. On one core of a busy machine that took 1 to 4 s each.

A wrong guess: the first archives, of six towers with good clocks, passed even with the frozen judge switched off, since both judges agreed on all 1,025 verdicts.
They now hold a pattern whose member leaves, which the releases judge differently.

## The next release

It should not need another copy. What forces one is a tail that was published but not checkpointed, so the next release should refuse such a tail, as databases
refuse to upgrade a cluster that was not shut down cleanly:

1. A release that leaves the judge alone changes nothing. `detect.Version` says whether it does, and replicas compare it.
2. Before one that changes the judge, ship a small release with the same judge and one new log item, *pause*. After it the judge does nothing, frames are refused, and
   every replica saves a checkpoint. The last state is then the same everywhere, with no tail. After a crash, the operator starts that binary again and pauses it.
3. The new release opens a paused checkpoint, and refuses old entries after any other.

The pause is not built, because no judge needs it yet. `released` can be deleted once upgrades must pass through this release.

## The third copy

The pause above was never shipped, so the third release too leaves a tail that only its own judge can replay. It is frozen whole: 31,000 lines that differ from ddd3f41 only in their imports.

| Choice | Other side |
|---|---|
| Copy it uncut | Cutting readers, as for the first, saves a third of the lines, but then no `diff` shows that it is the same, and it could not serve tests as the judge to compare with. |
| Freeze `entry`, `history` and `verdictlog` too, once for all three | They were shared, so no item could be dropped and no verdict stored otherwise without changing how an old log replays. Events, rules and spools are still shared, and the archives guard them. |
| Hand over along a chain: first, second, third, present | The present judge read all three old checkpoints itself, with 60 branches on the version and three files of repairs. The third copy already has those, so it now brings any older state to format 7, and the present judge reads only that. 380 lines went from the live judge. |

The seam is `upgrade.Machine`: open, apply, checkpoint, finish. It wraps the third copy only, which passes older entries down as that release did. So an old folder takes exactly the path that it took under ddd3f41, and then one step more.

# Replicas that differ

A node with another `TZ`, and one from an older build, published other verdicts under the same cursors, and all three were ready. The verdict log already kept a running
CRC-32C that only tests read.

| Choice | Other side |
|---|---|
| Compare at a log entry, with a short memory of the digest at each | By ordinal: a replica that emits too few verdicts would look merely slow. |
| Ask the peers directly, ten times a second | Put digests in the log: it needs the same memory, and a format. |
| Count replicas | Follow the leader: it is as likely to be the wrong one. |
| A tie stops both | Either guess serves wrong verdicts half the time. The price is an outage until the third returns. |
| Copy a peer's checkpoint | Replay the own log: a wrong build repeats its mistake, and the log may be a day long. |
| Compare after publishing | Publishing only what a second replica confirms would add a round trip to every verdict. So a replica that goes wrong while it runs serves for up to 0.3 s. One that starts wrong serves nothing, since it compares first. |

The first draft voted at the slowest replica's entry. A third replica that was replaying from before the difference then agreed with both sides, and ended the dispute.
The vote is now at the entry where the difference was seen, and only agreement from there on ends it.
