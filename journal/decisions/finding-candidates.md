# Finding candidates, and reading pages back

With [slow messages](../measurements/slow-messages.md), finding candidates took 0.24 to 0.30 of a node's two cores, and decoding and tracking about 0.1 more. The aim was to halve both.
After a hub's cut of 30 s the latest verdict was 11 to 28 s late, where 10 s are promised.

**The halving was missed at a given flush.** Finding candidates costs a quarter less on time and nearly half less after an outage, and decoding about the same. The larger gains came from when work is done.

| Replays, at 9ccc5436 and after all this | Finding, with planning and fetching; ns an event | Decoding and tracking | The whole shard, with others' changes |
|---|---|---|---|
| 340 towers on time, messages of 2 ms, a flush of 40 ms | 278; 207 | 123; 100 | 1,257; 779 |
| After all nodes were down | 163; 91 | 54; 59 | 393; 309 |
| A hub's return, in two turns | | | 1,100, 1,180; 900, 953 |

## How it was measured

Nodes' logs were [replayed](../../experiments/replay/README.md) on a busy Xeon, where one binary's time varied by half. Two builds ran at once, on one core or on two, and small changes were judged by their share of a profile. The first two rows above are one run each.
Changes to the join gave the same verdicts in the same order. Rounds change the order, and gave the same violations and certainty with folding off.

## The limit

A prototype that only decodes, filters and sifts took 70 ns an event on an EPYC that is about twice as quick. It has no open intervals, clocks by frame or checks of stamps.
Here a tight loop runs about 7 instructions a nanosecond. Decoding is seven passes of 15 to 25 instructions, which take 36 ns, and writes a cold cache line for each event. An event is in six edges, and what it had heard is found for each, in about 75 instructions.
That makes about 130 ns for both, against the 300 that they take. The rest is misses of the cache, spread over every function.

## Rounds

Nodes take turns to have their senders flush. So an edge was visited 1.7 times a flush, each member's pages were fetched three times, and 8% of walks lacked a relay and were made again.

An earlier study moved the marks only to multiples of 32 ms, up to what 95% of members had saved. That saved 17% of a replay at 2 ms, and 16% with slow borders. Rounds of 1, 16, 32 and 64 ms gave +11, −8, −20 and −23%.
But it added 20 ms at any load, and held the end of a stream that stopped.

Now a round has no fixed length. It begins when nearly all members have passed the point that nearly none had at the last, which is once a flush, whatever that is. 128 watermarks stand for all.

| Question | Answer |
|---|---|
| When? | While a rule has over 100,000 violations a second. That count is in the checkpoint already. Estimated work would do too, but changes whenever a charge does. |
| What if frames stop? | The marks are released after 100 ms of log time, or as long as the members were apart. |
| What does a read without `follow` wait for? | Until the level has passed the newest event that was saved when it came. At first it did not wait, and an independent test found a saved violation missing from a read just after a storm. |
| What if some lag? | One in 32 is never waited for, and a minority only for 150 ms. Where most members are apart, as in a backlog, the marks keep to the slowest for up to 2 s. |

| Each alone | Gain |
|---|---|
| Rounds, on a log with borders | 19%, and 17% fewer stamps followed. p50 rose by 6.5 ms and p99 by 20, until the nodes [flushed in step](the-node-around-the-judge.md). |
| On a log at 2 ms, much of it behind | 0 to 6% |
| On the model at a flush of 40 ms | 1 to 27% in six runs |
| Keeping to the slowest in a backlog, at 2 ms | 1 and 15% in two turns, and 6% fewer walks |
| The same with borders, or after an outage | None. A walk there floods whether or not it lacks a relay. |

A step once a flush with no level, straight to the watermarks, left most of the repeated walks: 261 for 1,000 events, against 294 and 236. Stopping 2 ms short of the level spared no more.
We expected rounds to suit any load. But with nodes that take turns, they cost as much delay as a flush two thirds longer, which saves about as much.

## The join

At a flush of 40 ms most windows are joined by `Talk`, which was written for outages.

| Each on top of the last | Its function, before and after |
|---|---|
| Every spell's newest stamp is checked with no branch, in the pass that finds it. Before, only those that had changed were. | 1,343 and 863 ms of an outage's replay of 6,900 |
| That check reads the [ranks](cheaper-walks.md), and not the records | 562 and 380 ms, though the second run was a seventh slower as a whole |
| So does the check of a hit, which no longer branches on its answer | 85 and 42 ns a hit |
| A band of over 16 spells is probed again by vectors, and not one by one | 8% of `Talk` at 2 ms |
| Only the hits that messages leave have their records fetched | 2 to 3% of a replay |
| A visit makes six searches fewer, and a step does not look for arrears if the last left none | 0 to 3% of a replay |

| Tried, and not kept | Outcome |
|---|---|
| [Sets of bits by class and time](../../experiments/tiles/README.md), in place of chains | 9.0% of the rest of a replay, against 9.5. We had counted 25 instructions a probe, and it took 75. |
| An index and the check of each hit, in place of `Talk` | The same at 2 ms, and half as dear again after an outage |
| Not narrowing the reach by the window's own clocks | 3% slower |

Go makes a branch of `min` or `max` where the result is an index, or a byte. A loop that we took to have none spent most of its time there.

## A hub's return

Its pairs and their walks read every page of the cut back, since some walk passes through each. That was 36M events at 190 ns: half to decode, and half to find and fetch the frames.

| Cause | Cure | Its gain alone |
|---|---|---|
| **The SDK had at most 1 MiB under way.** A busy cluster answers in half a second, so the hub's events came at 1.3 times real time, and the judge spent its time on newer ones. | 4 MiB, in 256 frames | After a cut of 15 s, 6.7 s late and not 8.4. One live run each. |
| A candidate waits 5 s for the hub as a relay, and its two pages were then found by bisection and read back. That was a ninth of the judge's time. | They stay in memory, up to 128 MB. | 150 pages a second in the cut and not 370, and 5% fewer in the return |
| An old page is five loads from its stream | A reader notes the last of each stream for one step. | 428 and 266 ms of 8,800 |
| Each page looked up its senders and shape anew | It borrows the track's. | About 150 ms |
| Meetings were counted eight spells at a time | A few labels bound them first. | 199 and 111 ms |
| Pages were written cold, and the log read by 4 KB | A frame's room is fetched ahead, and reads take 16 KB. | About 100 ms; 50 to 90 ms |

**On this machine the promise is still missed.** With one seed and a cut of 30 s, the latest verdict came 24.0 s late at first, 15.7 s halfway, and 12.5 s at the end, in 1.2 GB. Each is one run, and includes others' changes. None had a missed or wrong verdict.

We found the first cause only after the rest. The nodes were at 1.8 cores, so we took the judge for the limit. It showed when slices of 24, 64 and 192 ms all left a replay decided to the same moment.
We had also suspected two workers of waiting for each other's pages. A replay on two cores kept 1.84 of them busy.

**The costs.** A sender that is far behind may have four times as much under way, and send that again if its node fails. Senders of earlier releases keep the small window. A node takes up to 128 MB more while a relay is cut off. A read of one process's history takes 16 KB from the disk for each frame, and not 4.

| Not built | Why |
|---|---|
| Keeping the cut's pages, or only their ranks and stamps | 2.4 GB, or 720 MB, for 30 s, and more for a longer cut |
| Keeping each page's frames together | 540 MB or a new file, for a fifth of the time |
| Decoding only the frames that a walk needs | A frame needs all those since its key frame, and most are touched. |

## What stands in the way

- **A second of a hub's backlog still takes about 0.4 s of this machine's CPU,** half of it to read pages back. The judge gets 1.2 of two cores, and must move at three times real time. That is within reach only on quicker cores, or with a quieter hub.
- **Nothing was done to spread the serial part.** Decoding already runs on all cores. Planning and admitting frames are about 4% of a replay together.
