# Predicates and relays across shards

All figures are from one shared 32-vCPU machine with other work running, so ratios mean more than times. Each is a single run of 6 to 30 s.

## The design: copy frames into the owner's log

Every replica runs the detector and numbers the verdicts alike. That holds only if a shard is a pure function of its own log, so a detector cannot
read another shard, even one on the same node: its replicas would see those events at different moments. The owner of a predicate therefore
commits a copy of each foreign process's frames, taken from the home shard after they are saved there.

Two alternatives were rejected on paper, and not built:

- *The ingesting node proposes each frame to every shard that needs it.* That saves a commit, but a frame that the home refuses could be saved in the
  copy, and a resend through another node carries other clock bounds. Verdicts would cite events that were never saved.
- *The home shard pushes.* It would need replicated state for each importer. Pulling needs none: the importer's own log says how far it is, so
  every failure has the same cure, a new session.

Rounds do not overlap, and each commits before the next is asked for. If a later copy overtook a lost one, a new incarnation could seal the old
one too early, and nothing could put that right.

A cursor is a vector of ordinals, one for each shard. A total order would need a log of its own, and one shard without a quorum would stop it.

## Is it exact?

`go test ./internal/cluster/node -run ShardCount -seeds 200` plays the oracle's executions through real nodes with 1, 3 and 16 shards. All 231,729
violations of pair predicates, and their certainty, were the same, and the oracle accepted every run. An `all` rule's witnesses may differ, so those are only audited.
On its first run, two seeds failed the audit on one shard as well. That was a fault of `all` rules in the detector, since fixed.

`skewmon verify` held every promise with four shards on three nodes (120 s, 29 mixed faults, seed 11), and every promise that it tested on nine nodes
while shards moved and nodes were killed (77 s, 7 faults, seed 5).

## What it costs

Events applied for each event sent, from `skewmon_shard_events_total`:

| Load | Shards | Edges alone | Relays kept for good | Relays leased for 3 s |
|---|---|---|---|---|
| `tidewell`, 600 towers | 3 | 1.09 | 1.75 rising to 1.91–1.95 | 1.78–1.79, steady |
| `peak`, 1,000 towers | 3 | not counted | 1.21 rising to 1.28 | 1.22–1.25, steady |

The guess had been that edges are the cost and relays a detail. It is the other way round. Messages take 0.2 ms, so a walk over a few milliseconds
reaches several hops beyond the border, and a compact stamp has no HLC, so its sender must be copied merely to rule it out. Leases gain little
in a steady run. They are there so that a spell of wide clock bounds, when walks go deep, does not enlarge the copied set for ever.

### Shorter leases

With 200 towers on two shards, 111 were wanted as relays in 18 s. Over half were wanted fewer than 50 times, and yet each occasion cost 4 s of history and a
3 s lease. The grid is also a torus, so it has twice the borders that the table of edges assumes. Two changes followed. A lease now follows how often its relay is
wanted. And a shard whose predicates have all begun joins a relay at its undecided time, which is safe because the first event kept settles any stamp
that falls before it.

| Shortest lease | 150 towers of `tidewell` on 2 shards, busy cores | 2,250 towers of `scale` on 6 shards, nine machines | p99 there |
|---|---|---|---|
| 3 s, with 4 s of history | 1.69, 1.85 | | |
| 3.2 s | | 1.80 | 93 ms |
| 400 ms (chosen) | Not measured | 1.67, 1.70 | 79 ms on other machines, 133 ms |
| 100 ms | 1.54, 1.68 | 1.60 | 138 ms |

The gain is about a tenth. The rest is needed: the first ring of relays always is, since a compact stamp has no HLC, and with bounds 3 ms wide a walk goes
several hops. Larger shards and slower processes help more: 20,000 towers at 500 a second on 24 shards applied 1.13 to 1.16.

### Leases by use

Those leases were renewed only while a predicate *waited* for the relay. One that arrived in time, or any in a shard that was behind, was dropped however
often walks passed through it. A lease is now renewed by any walk, and has a fixed length. With 1,500 towers of `scale` on three shards of one node, bounds
4 ms wide and 24,000 alarms a second:

| Lease | Applied for each sent | Relays joined a second | p99 |
|---|---|---|---|
| 0.5 s | 1.72 | 300 | 64 ms |
| 1 s (chosen) | 1.78 | 145 | 61 ms |
| 2 s | 1.90 | 55 | 57 ms |

Each join delays at least one alarm by two commits, so under 1% of alarms may need one. This was expected to help `scale`'s delay, and over loopback it did not:
in one pair of runs the old leases gave 68 ms and 1.52, and a 2 s lease by use gave 87 ms and 1.67.

### A relay that was not being copied

A shard sealed any process that it waited for once that had been silent for `max_silence`. But a relay is silent in a shard for as long as nobody needs it. So if the patrol
fell within the wait for its copies, a healthy relay was sealed at once, and the violation stayed `uncertain` for good. The outside checker lost 173 that way with a `max_silence`
of 2 s; at the default it takes a relay that was not needed for an hour. Counting its silence from the start of the wait would have needed another clock for each process. The wait has its own deadline, so relays are simply no longer sealed.

### Hubs

`uneven` fell behind on many shards. `bench --delay 1.5ms` shows the same over loopback. There were four causes, and only the last is in the nature of the load.

| Cause | Change |
|---|---|
| Leases ran out while in use, as above. | Leases by use, of 16 s where the plan has hubs. |
| Joining a relay took about ten turns at the home shard's lock, each behind an entry, and relays were joined one after another. A few hundred could outlast the call. | They are read side by side. |
| A waiting pair named only the first relay that it lacked. A walk through a hub lacks hundreds, so one pair was seen to spend 4.7 of its 5 s on fetching them, a commit each. | A walk names up to 256 at once. |
| A hub hears 300 towers within a millisecond, so one walk through it reaches most of the grid. | None. Each shard copies nearly everything, so the default is one replica to a node. |

Most of the walking was for proofs, and a proof that HLCs rule out one way no longer walks the other way first.

With 3,000 towers at 1.2M intervals/s on one node of ten cores, bounds 4 ms wide. One shard applies 1.10 events for each change, since stamps make some:

| Three shards, with | p99 ms | Worst ms | Applied for each sent |
|---|---|---|---|
| Leases by use of 1 to 10 s, and joins side by side | 790, 5,153, 5,485 | 9,830 | 2.5–3.3 |
| Proofs spared as well, and a 1 s lease | 478, 504 | 5,112 | 2.7–3.0 |
| The same with a 60 s lease | 141 | 4,854 | 3.2 |
| All relays named at once, and a 1 s lease | 181 | 271 | 2.7 |
| The same with a 20 s lease | 125 | 197 | 3.1 |
| One shard, to compare | 116 | 167 | 1.1 |

Ways to avoid the copies were rejected on paper, and not built:

- *Whole stamps.* An HLC in each stamp rules out only the last ring of relays. Near a hub all HLCs are within about a millisecond of each other, which is
  also the length of the walk, so many of the hub's 300 senders would still pass.
- *Searching forwards from the earlier end.* Only receivers record messages. To know that nobody else heard an event takes every process's events again.
- *Asking the home shards to continue the walk,* and committing their answer. That copies nothing, but stalls the pair for a commit and some round trips at each
  alarm. The busiest hub's pairs would have more alarms a second than that allows, unless a pair judged several at once. It is the way to try next.

### Few shards

For the same reason a default shard has at least 350 processes, not the 100 first chosen, and `tidewell` on two cores has one shard. While the detector
was still too slow for it, two shards there were no better than one: a p99 of 6 to 10 s, against 0.5 to 8 s.

One core a node, with `peak`'s traffic and 250 towers for every three nodes:

| Nodes | Intervals/s | Applied per sent | Mean cores a node | p99 |
|---|---|---|---|---|
| 3 | 0.5M | 1.00 | 0.57 | 23 ms |
| 6 | 1.0M | 1.14–1.21 | 0.66 | 33 ms |
| 9 | 1.5M | 1.18–1.31 | 0.62 | 88 ms |

None missed a violation or gave a wrong one. These are fixed loads, not the highest held.

## What would limit 100 nodes

Reasoned, not measured. The share of copies depends on a shard's size and not on their number, so ingestion and detection should keep scaling.
These do not: a subscriber to everything, which one node must merge and encode; the cursor, which grows by about seven characters a shard and is on every
verdict; the three reference nodes, which every node probes; the links, 99 a node with 20 pulses a second each; and any `all` rule over all processes.

## Faults found

| Found by | Fault | Cause and fix |
|---|---|---|
| `verify`, nine nodes | `GET /v1/events` answered 200 with nothing, for saved events, while a shard moved | One replica passed the read barrier, and another served the read. The replica that serves now passes its own, and an answer read while its machine closes is thrown away. |
| `bench`, two shards under overload | 3,583 violations were over 10 s late | By the code, a replica that was behind counted as not ready, which ended its copying sessions, and 512 KiB of history a round could not catch up. Copying now needs only a replica that is applying entries, and a round is 4 MiB. The next run had none late. |
| Reading the code; now a test | A pair was `uncertain` on two shards and clear on one | A relay was copied from a fixed distance back, which a waiting pair can outlast. It now starts at the shard's oldest undecided time. |
| `bench --profile failover`, six nodes | Freezing a leader delayed verdicts for as long as the freeze, 396 ms | A copy waited out a 600 ms timeout. Links now carry a pulse every 50 ms, and a call is dropped after four are missed. At 600,000 intervals/s the worst of twelve kills and freezes, 2.5 s apart, was then 226 ms. An earlier run of the same code, with faults twice as close, had 735 ms, which was not explained. |
