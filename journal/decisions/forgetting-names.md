# Forgetting names

## The problem

A shard kept every name for ever: a track with its newest chunk decoded, its watchers, its place in the history index, a handle, and a slot
for each predicate that it ever had. Each expiry copied every dead name's last events forward. Those copies counted as growth, which made the
next expiry due, so a node with enough dead names did nothing else.

One node with `--disk 32MiB` was offered 900,000 names of two events each, 15,000 names a second. The machine was shared and busy, so only large differences mean anything.

| Build | Names taken | Memory | Folder | Checkpoint | Slowest probe | CPU once idle |
|---|---|---|---|---|---|---|
| First release | 750,000 in 128 s | 2.8 GB | 334 MB | 82 MB | over 40 s | 167% |
| With copies no longer filling the budget | 900,000 in 93 s | 3.6 GB | 166 MB | 124 MB | 1.7 s | 8% |
| Names forgotten | 789,000 in 101 s | 1.2 GB | 88 MB | 69 MB | 0.9 s | 9% |
| And charged to the budget | 900,000 in 95 s | 0.4 GB, flat | 15 MB | 11 MB | 0.6 s | 9% |
| And tables updated in place | 900,000 in 74 s | 0.4 GB, flat | 15 MB | 10 MB | 0.7 s | 8% |

Three nodes with three shards and `--retain 5s` took 800 members a second into a `pairs` pattern for two minutes, and two were killed on the way.
Each grew to 1,030 MB before, and levels off near 310 MB now. Both found exactly the 2,400 violations. A checkpoint fell from 12 MB to 1.8 MB.

My first guess was that forgetting would be enough. But a name of two events takes some 50 bytes of log, so 32 MiB rightly held 480,000 of them, each with
140 bytes of checkpoint that `--disk` did not count. So a stream's first entry is now charged 300 bytes. I also expected the load to stall at
260,000 names, as was reported. With events this small, nothing had expired by then.

## When

A name goes at an expiry, before the copying, if it left before the mark that expires. That is judged by its silence in log time. I had meant to ask the history
index, but a chunk that was copied forward no longer says when its last frame was saved. It is the leaving that must have expired, and not only the last event:
a process that was given up on a moment ago may yet return with events from its gap, and have them judged late.

It stays while a predicate reads it, waits for it as a relay, or is so far behind that it may. So one crashed member keeps the names that left after it, until it is sealed.

Nothing used to give up on a process that no predicate waits for, so one that crashed would never have left. Expiry now does, after `max_silence`.
A copy that serves only as a relay need not leave at all, since it can be fetched again.

## Renumbering

Much goes by a track's index or ID. A free list would have changed less, but leaves the tables, the checkpoint and every pass over them as large as the worst burst.
So the tables are closed up, in order, which is the same on every replica. That costs a pass over tracks and predicates, which an expiry makes anyway.
The price is one place, `Detector.remove`, that must know all that holds an index. The extreme logs compare a replica that restarts with one that does not, now with churn too.
That found a crash, though not in the new code: a pair of a silent member and a listed process that was never seen.

Making new tables at each expiry took 20 of 45 s in a profile of 900,000 names. Deleting in place, and making new ones only after they have shrunk much, brought the whole to 31 s.
What is left is mostly cache misses, at about 1 µs for each kept name, and the checkpoint after each expiry. Both follow the names that are kept, and not those ever seen.

- **Handles** are never reused, since an entry that is under way may bear one. It is answered as unavailable, and comes again by name. They are 64 bits now:
  at 1,000 streams a second, 32 would have lasted 49 days. A living process's expired incarnations lose theirs too.
- **Slots of the verdict log** are reused, lowest first. A sliding window fails, because one lasting predicate pins it. Pages leave each reader's table growing.
  Readers drop what their filter said at each expiry. Reuse changes the bytes, so it is off while the first release's log is replayed.
- **The newest chunk** of a process that has left is dropped after 2 s. History can bring it back. That took 260,000 unexpired names from 1,140 to 710 MB.

## A resend under a forgotten name

With nothing kept, a stream that is sent again from seq 1 is a new process, and its violations are published twice. That is no freak: shards expire at
different times, and each new copying session offers the importer all that it lacks.

| Option | Why not |
|---|---|
| Keep a few bytes for every name | It is the same leak, only slower. |
| One floor in time: refuse a new name whose first event is older than the last that was forgotten | After a single name it refuses backfills and slow clocks, and one clock that is a year ahead shuts out everyone. |
| A floor for each of some thousand hashes | That clock still shuts out some names for a year. |
| Accept, and judge only after the floor | A process that really is new loses verdicts without a word. |

I reasoned these out, and built only the mixture. The last 16,384 to 32,768 names keep a tombstone, so a cluster with little churn stays exact. Those that are dropped raise one floor.
They are dropped in order of time, and not of leaving, so a few fast clocks stay tombstones and never reach it. The floor is also capped by what retired predicates have decided.
A home refuses what is before the floor. An importer cannot, because the home may have accepted the process as new, and all its later events would be lost. It accepts, and starts the pairs at the floor.

A tombstone refuses the same incarnation even with later times. To accept it would let a home take what an importer, which still has the name, calls a duplicate.

The other way round, an importer may remember what the home has forgotten. It would have asked about that process for ever, and after a restart would have been sent nothing, because the
home took an unknown event for one that it had yet to apply. Without those two mends, two lives of eight pods gave 40 violations of 56.

## What is left

- A stamp of a forgotten process is waited for like any unsaved event, and then leaves its pair uncertain. A tombstone with an HLC could often clear it. The message must have taken longer than history lasts.
- An importer that is cut off for longer than a home keeps history never hears of the processes that came and went. Nothing is called clear for them, but nothing says that they were missed.
  The home would have to log how far each importer has read.
- What was known of a forgotten process's clock goes with it.
- The table of predicates keeps the size of its peak, at some tens of bytes each.

## Large groups were still lists of pairs

2,000 processes of two events each make two million pairs. Checking them took 19.6 s, of which 9 went on searching a process's list of waiting pairs before each addition.
That search, and a like one among those who left, are gone, and it takes 11.6 s. The rest is spread evenly at about 5 µs and 1 KB a pair, so tuning will not change its order.

The registry already was the join, and the pairs existed only for their clear spans. [They are gone now](groups-as-joins.md).
