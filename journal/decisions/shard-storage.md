# What a shard stores, and how it forgets

All timings here are from a 32-core machine that was shared and heavily loaded, so they are only indicative.

## Frame headers

The target is 16 B an interval on disk. A body takes about 9 B an event and a frame has 10 to 20 events, so the header has to stay under 20 B,
while carrying bounds against four references. Header sizes, for an entry of 80 frames (the generator of `TestTypicalHeadersAreSmall`):

| Coding | Bytes a frame |
|---|---|
| Name, incarnation and the measurement spelt out in varints | 122 |
| A template for each entry, but names spelt out | 30.6 |
| Template and handle, each bound measured on its own | 35.5 |
| Template and handle, the other bounds following the first | 17.8 |
| The same, with bounds rounded outward to 1,024 ns | 14.4 |

The last two are properties of the measurements and not of the format, which is lossless, so the code that measures was made to give them.

Coding against the stream's previous frame was rejected without being built. Any node builds entries, with frames in flight, and cannot know which
copy of a resent frame the log will accept.

The template costs a second small read for each frame of history. That was guessed not to matter, but a node that had fallen behind at full load spent 27% of
its applying time fetching frames, two fifths of that on templates. They are now cached, and neighbouring frames are read together. `BenchmarkChunk`, three
alternating runs, for a chunk of 320 events:

| Processes reading | Before | After |
|---|---|---|
| 600, as after a stall | 96 to 108 µs | 45 to 53 µs |
| 6, as after one tower's pause | 106 to 117 µs | 100 to 111 µs |

## The history index

120,000 frames a second make about 3,750 chunks a second, so a list of chunks in memory would grow by over 200 MB an hour. Each process has a B-tree
built from the bottom up, with only its right edge in memory. The verdict log uses the same one for its blocks. The index costs 0.72 B an event at ten
events a frame (`BenchmarkApply`). A place is an entry's index and an offset, not a file position, so the index is the same on every replica and can be
shipped as it is.

## Waking subscribers

40 followers on two cores, each wanting 1% of 1,800 predicates; 80,000 verdicts a second, published every millisecond, for 2 s. Three runs each:

| | Wake-ups | CPU | Wake-up p50 | p99 |
|---|---|---|---|---|
| Wake all, and let each filter | 63,000 to 65,000 | 0.56 to 0.64 s | 95 to 112 µs | 0.55 to 1.25 ms |
| The writer tests the sleepers' filters | 31,000 to 32,000 | 0.42 to 0.46 s | 67 to 82 µs | 0.30 to 0.51 ms |

The gain is smaller than expected, because even 1% of this load matches in four publications out of ten. It was kept for a second reason: the writer moves
a sleeping follower forward, so one that wants nothing for hours neither falls out of memory nor sees its cursor expire.

## Retention

The leader's ticks carry its limits, and the machine does the rest from the log's own sizes and times. An `expire` command proposed by the leader would
have needed the same logic, and a second path for when it is lost or stale.

Three nodes with `--disk 128MiB` took `tidewell` at 200 towers (400,000 intervals a second) for 100 s, with nothing refused, missed or wrong. From the 20th second
a node's folder stayed between 91 and 99 MiB and held about 16 s of history, which is about 15 B an interval. Its memory levelled off at 233 MB. After a stop, the
three started again and the first was ready in 0.35 s.

Faults found on the way:

- **A full shard admitted half of everyone.** The first rule was to admit whoever a predicate waits for. In a ring of 40 with one paused, that admitted
  24 processes, because each pair always waits for one of its two. Admission now asks who holds back more than 512 events.
- **That threshold then hid a silent process with a slow neighbour.** Its few waiting events keep the whole shard's history, since anyone may be a relay.
  Sealing goes by silence and any backlog; only admission uses the threshold. Found by reading; `TestASilentProcessWithASlowNeighbourIsSealedToo`.
- **Copying tails forward could double the log.** Once waits held every process's history, each had a tail just short enough to copy, and the shard filled
  itself. The sum of the tails is now bounded too. `TestAFullShardAdmitsOnlyTheProcessThatItWaitsFor` failed on it.
- **Events younger than `--retain` could expire.** A chunk went with the step in which it began, and a slow process's chunk spans many steps. Such a chunk is now
  copied forward. With 50,000 processes and `--retain 45s` the copying asked for up to 5 s of work a second, so expiry now rests 20 µs for each frame
  that it moves. `TestNothingYoungerThanRetainExpires`.

## Checkpoints

A checkpoint is taken between two entries. For 600 towers it is 0.6 to 0.8 MB and takes 1.3 to 1.8 ms (`BenchmarkCheckpoint`). For 50,000 processes and
985,000 predicates in one shard it was 135 MB. The rules and the verdict log's predicate table hardly change, so they moved to append-only files, which left
68 MB, 54 of them the detector's. That still stalls the shard for 0.3 to 0.7 s, nearly all in the detector, and opening it takes 2.5 to 3.2 s, most of it
to parse the topology. More shards divide the stall. A copy-on-write detector would remove it, and has not been tried.

## A long pause

This run of `skewmon verify` was made before the first release. With 600 towers at 100 changes a second each, one was paused for 60 s, another cut off for 60 s, and the first then paused for 10 minutes.
Every promise held, and no violation took over 5.4 s from when its processes were reachable. The largest node held 376 MB before the long pause,
435 MB at its end, and 470 MB while catching up.
