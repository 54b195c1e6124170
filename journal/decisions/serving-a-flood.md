# Serving 200,000 violations a second

[verdict-path.md](verdict-path.md) and [verdict-cost.md](verdict-cost.md) have the earlier work. Figures are from a shared Xeon virtual machine, on which the same code varied twofold
and ran at about one instruction a cycle. So two builds always shared one core, and only their ratio counts.

## The problem

When the towers' messages take 2 ms, the model load has four times the violations. A study found that logging and indexing them took 0.15 to 0.20 cores on the one applier.
Followers took 0.07 on each node, and 0.32 on the one with the subscriber to all towers, which was therefore the first to fall behind.
The aim was a third of each, with the same bytes on disk and the same JSON.

**The floor.** A violation and its clear span are 19 varints in about 60 bytes, and its line has 610 bytes with 14 numbers. At 25 instructions a varint and 35 a number, that is about
500 to log it, 700 to index it, and 1,300 to decode, write and compress it. On this machine those are 180, 250 and 460 ns, so a third would be within one and a half times the floor.

## What each change gained

[experiments/serving](../../experiments/serving/README.md) runs 886,000 recorded violations through each stage, of which 18% are folds. Its checksums of the files and of the JSON never changed.

| Stage | Change | Time, as a share of that before |
|---|---|---|
| To the socket | The writer marks where a line will repeat the one above, and Snappy looks only there. The text of the second and of epsilon is kept. | 0.66 |
| | Snappy works in arrays that need no checks of bounds | About 0.9 |
| | A run of one predicate's verdicts shares the text of its names | 0.92 |
| | Cursors are appended, with no allocation and no division by a variable | Not in that tool. They were 11% of a live follower. |
| | A cursor is the last with one digit changed, and a preview's reader uses its filter's answers | Not measured. They were then 6% and 8% of making a live follower's batches. |
| | A write has 64 KB once compressed, and not 64 KB of text | 0.92 of all followers, in one live run each |
| Log | Slots are found in an open hash table, and counts are added up once an entry | 0.80 |
| | A record's numbers are written and read several to a call | 0.92 |
| | All of a step's verdicts are fetched ahead, and not its first 512 | 0.8, in a replay |
| Index | Decoding reads on past a record's end, and slots are fetched 64 at a time. Periods that come in order are not searched for. | 0.78 |
| | Predicates are found by slot, and what most verdicts touch is in one piece | 0.77 |
| | The spans of a predicate that folds are fetched ahead, margins are read in place, and one test finds a record's rare marks | About 0.9 |

All together, in ns a violation, in four runs. **The aim of a third is missed.** What is left has a flat profile.

| | Before | After | Share |
|---|---|---|---|
| Log | 834, 834, 685, 816 | 559, 643, 513, 599 | 0.73 |
| Index | 1,152, 1,190, 1,031, 1,124 | 587, 701, 590, 656 | 0.56 |
| Decoding, JSON and Snappy | 2,021, 2,050, 1,894, 1,916 | 1,132, 1,248, 1,087, 1,208 | 0.59 |
| Making and comparing a batch; 13 narrow readers, without their text | About 120; 63 | The same | |

**The largest single cause was a wrong assumption.** The log and the index each kept a table by the low bits of a predicate's ID, from when IDs were consecutive. A pair's ID has since become a hash.
A third to a half of the 1,800 pairs collided, and fell back on a map, or on making a key.

**It costs bandwidth.** A violation takes 128 bytes on the wire, and took 113. A block that the marks cannot bring down to a third, as with long states, gets the old search as well.
The first set of marks gave 209 bytes, since a copy stopped at `true` or `measured`. Each such word now has a kind of mark to itself.

## Readers of a slow node

A replica that is 75 ms behind has its followers served in pages, by another. With one node of three at half its CPU, at 30,000 violations a second, those pages took about 0.07 cores of the leader, and the slow node spent 0.15 on its followers.

| Option | Outcome |
|---|---|
| **The node tells its followers that it is slow, and they move** | Kept. The slow node then spent nothing on them, and the quick two 0.25 cores in place of 0.19. |
| Ending their streams | Not built. A follower that knows one address, or has a firewall, would be cut off again and again. It now stays if it comes back within a minute. |
| Moving them as soon as the node [is spared](slow-machine.md) | Not built. A node is often spared just because it has the subscriber to all, which would then make the next one slow. It must also be 12 ms late in the mean, or trail. |
| Previews at any distance from the judge | Not built. They would cost the quick nodes nothing, but need a second table of slots that outlives expiries, and the text would still be written on the starved cores. |
| **A filter's answers and the slots are kept from page to page** | Kept, for `curl` and for shards that a node does not hold. Asking afresh was over half of answering pages, and making slots 60% of reading them. The gain was not measured live. |
| **Blocks that are not yet released stay in memory,** up to 16 MB | Kept from the study, where a node that was ahead once spent 0.58 cores on reading them from disk. The study saw no gain in the total. |

With 360 towers and 2 ms messages, p99 was 121 ms when calm, and 118 ms with the subscriber's node at half its CPU. A later pair of runs, on a busier machine, gave 122 and 162. In all four the simulated network was 2 to 3 ms late,
and they include the changes for senders. With 450 towers and quick messages it was 102 ms with pages and 97 with moving, which is within the noise. So moving is shown only to relieve the slow node, and to save 0.1 cores in all.

## From the verdict to its reader

One traced run with 330 towers, in ms.

| | Seconded | Committed | Read |
|---|---|---|---|
| Near the median, of 53 | 1.6 | 3.6 | 5.3 |
| The slowest 1%, of 107 | 5.5 | 7.0 | 9.2 |

The last stage includes a trip of about 1.5 ms. The rest is the queue within a round's burst, at the node and at the client, which each took about 1 µs a verdict.
A quarter of the client's was its search for the cursor, whose key began with a quote, the commonest byte of a line. It now begins with a rare letter.

## Not kept

| Option | Outcome |
|---|---|
| Writing the text while the commit is under way | Not built. The client would still need most of that time for the same burst. |
| Copies of known length, with no comparing | Not built. By our count they leave 200 bytes a violation, which would fill a link of 40 MB/s. |
| Sending our own client the records, to expand | Not built, though it is the only way to a tenth. The benchmark would no longer time the public JSON. |
| The index on a goroutine of its own | Not built. It shares its files with the log, and each entry begins by reading their size, so it could overlap nothing and keep the bytes. |
| Indexing from the judge's verdicts, with no decoding | Not built. A verdict that is not saved may be overruled, and the index cannot go back. A decoded copy would save about a quarter, for 40 bytes a verdict. |
| Fetching every predicate's folds ahead | No gain: it cost what it saved. Only those whose records say so are fetched now. |
| The leader passes a digest on as soon as both followers have it | Not built. It could save 3 ms at p99, but both would often propose the batch, and a busy leader delays the commit anyway. |
| A leader that was 8 ms late with one burst passes the next digest on at once | [Built](../../experiments/serving/README.md). With no slow node, one traced run each showed no gain: seconding took 1.7 and 1.8 ms at the median. It risks a second copy of a batch just when commits are slow. So a leader that is late by less than a flush still delays its verdicts by up to about 20 ms. |
| A table of three digits for the nanoseconds | No gain, for fewer than half the instructions. The text is probably bound by mispredicted branches. |
| Cheaper alerts | Not tried. A receiver's tracker takes 170 ns a verdict besides decoding, on one node, and only if there is a receiver. |
