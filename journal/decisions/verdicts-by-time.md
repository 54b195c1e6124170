# Finding verdicts, events and states by time

## The problem

No read took a time. To see one minute of last night, a user read all verdicts from the oldest, and to learn a state exported every process.
Verdicts are in order only within a predicate, so the log cannot be bisected. Worse, a violation has no end: it is published as it begins.
"The verdicts that cover this second" includes one that began an hour earlier.

## Where a violation ends

A predicate's verdicts leave no holes, so it is violated until its next verdict begins. That needs no events and no change to the judge.
Violations that begin at one moment share that stretch, and the one whose cited intervals close last owns it.

| Option | Why not, or why |
|---|---|
| Each block's least `from` and greatest `to` alone | Misses every violation that is going on at the start of the range. |
| Raise a block's `to` when its violation ends | The block is found, but not which of its violations lasts. The verdict that ended one may be in a block that is skipped. |
| Ask the events, as `explain` does | 13 ms a violation, and they may have expired or be in another shard. |
| Note the open violations in each minute's totals | Leaves up to a minute to read, which is 4M verdicts at full load. |
| An index in memory, built again at each start | No format to keep, but the first question after a restart reads the whole log. |
| **A tree over runs of 2,048 verdicts, and a second that lists the stretches of over 250 ms** | Chosen. Shorter ones are found by reading the 250 ms before the range. Both trees are in the verdicts' own files, and expire with them. |

The index first sat in the judge's `Emit`. Then verdicts came to be saved through the log, where a batch may overrule a replica's own. So it now reads the log
up to the last saved ordinal, after each entry's verdicts are on their way. That costs a second decoding, and makes it a function of the saved verdicts alone.
An upgrade builds it with the same code. A reader's view copies what is in memory, and takes in the unsaved rest by itself.

After a split only the child learns when a violation ends, though readers get that verdict from the parent. So a node first asks every shard for the ordinals that last into the range, and hands each to the ancestor that has it.

## Events and states

`Machine.Place` bisects by decoded chunks: some 20 probes of 35 reads each, for each of 600 processes. A chunk's memo already has the time of the event before it, so the search now
reads memos only, by interpolation, on a copy of the process's index and with no lock. Only the one chunk that it finds is decoded by the detector, 64 processes between two entries.
The detector must do that, since later messages can mark an old event as bad. What a reader decodes does not count towards the cache's guess that predicates are behind.

An early message shows that one of two unmeasured clocks is wrong, and neither track says so by itself. `state` therefore also reads the `skew` verdicts of its instant.

## Exports

A hub's 3.4M events took 111 s. The SDK's stamps leave out time and HLC, and each was looked up in one chunk for each sender, which was thrown away whenever two stamps straddled a boundary.
Senders' chunks now stay, up to 64 MB, and are fetched ahead. An export of all processes goes through them in step, and decodes for stamps the chunks that it has read anyway.

| All 600 towers, about 1 KB a line | Events a second |
|---|---|
| HTTP, one goroutine | 0.57M |
| HTTP, chunks rendered on both of a node's cores | 0.9 to 1.0M through a pipe; 1.4M for 300 towers, discarded |
| The command, which fetches frames and renders them itself, on 3 cores, 300 towers | 1.2M through a pipe; 2.5M discarded |

Frames cost a node 0.13 µs an event, and JSON 1.1 µs or more. One tower alone stays at about 0.3M a second: its six neighbours must be read too, a system call for each frame.
Leaving stamps unfilled would cure that, but then the output would not be the documented form.

## Backtests

Export and `check` through a pipe would be limited to that 1M a second, and would forget a step or an early message from before the range.
A backtest offers the detector the stored frames, and each process's first with the memo and doubt that a shard gets when it begins to copy. So frames go over HTTP in an unversioned form, and the command must be the nodes' build.
Under SDK load with hubs, a 50 ms step and a pause, four ranges, two of them beginning inside the skew, gave the cluster's violations exactly, and its uncertain time to the nanosecond.

That doubt was too much once HTTP senders took part. `test/blackbox` (seed 3, 60 s, rate 500) found that a backtest left 10,699 of 28,323 true violations in `uncertain` time, on good clocks.
A clock in no rule had run 40 ms fast for 3 s before the range. The receipts that it dragged were handed over as [unsearched](../bugs/k1-expired-chain.md), so a chain from any unmeasured sender might have been early, and nothing could end that doubt.
Three ranges that began before or in those 3 s had no skew, and six later ones had 7 or 8 pairs in doubt throughout.

| Option | Outcome |
|---|---|
| Drop the inherited doubt | A clock that a chain showed to be wrong would be trusted. |
| Have the nodes search | The search depends on the new rules, and would take the live cores. |
| Read from the first unsearched receipt, if it is kept | Chosen. None of the nine ranges has skew, and the one that failed lacks no violation that `check` finds in the whole export. |

It reads back 16 million events at most, or one fast clock would make every backtest read all history. Beyond that the doubt stays.

## Notes in the answer

A header is invisible to `curl`, and a 410 for a range that is partly expired withholds what is left. So an answer begins with note lines, only if it lacks something.
The commands move them to standard error, and the reader of events passes over them.

## Left

Each question about verdicts copies every running predicate's progress under the apply lock, as `status` does. With a million predicates that takes 0.25 s, so they [take turns](../bugs/reads-by-time-hold-the-log.md).
