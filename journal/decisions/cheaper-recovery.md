# A cheaper recovery

Every verdict is due 10 s after a fault of 30 s, at 1.2M changes a second on three nodes of two cores. [The new judge](../measurements/one-shard-at-its-limits.md#after-an-outage) took 17 to 21 s after all nodes were down, and 26 to 39 s after a hub's cut.
We had blamed deep walks for both. That was wrong for the first, and only part of the second.

Live runs are from a virtual machine of 32 EPYC cores that ran nothing else, and whose speed differs by a third from one start to the next. Replays are of logs recorded with 120 to 600 towers, on one core of a busy machine, with [`experiments/replay`](../../experiments/replay/main.go).
Its checksum shows that a change gives the same verdicts in the same order. Where one moves their order, we compared their counts by certainty.

## The limit

| | All nodes down | A hub cut off |
|---|---|---|
| What must be done by 10 s | Save and judge 36M events, from about 1.5 s on | Read 36M events back, and judge the hub's 1.5M against them, beside the live load |
| So the front must move at | 3.5 times real time | 3 times |
| CPU that there is for an event, at 1.8 cores | 420 ns | About 250 ns, in the core that the live load leaves |
| What it took | 750 ns | About 900 ns |
| Roofline | About 110 ns: 37 to decode and join, 25 to copy, send and write, and 50 for a violation in every 28 events, at ten misses of the cache each | About 100 ns: 37 to decode, and 2 µs to fetch each frame of 30 from the log |

## All nodes down

An outage's events have no bounds, so each spell has 22 of its partner's within reach, and one in 64 of those has its class. Of a node's 750 ns, 130 went on finding those hits and dropping the ones that a direct message parts.
Walks took 75, the rest of the trials and their verdicts 70, decoding 35, fresh memory 60, and the log, links and subscribers most of what is left. Walks were not deep: a trial visits 6.5 pages. But each visit missed the cache three times.

**Talk** joins two such processes by their messages. It finds what each spell had heard of the other's, by a running maximum over the page's stamps. A spell can then meet only the five or so between the last that it had heard to end and the first that had heard of its own end, and one vector comparison covers sixteen.
The first judge [had tried that](cost-of-a-candidate.md), and lost to the cost of its columns. These are made for one window, and stay in the cache. It serves only rules that are nothing but equalities: under others, two states that fail to evaluate make a doubt even if a message parts them.

| Each on top of the last, in a replay of 10.2M events | CPU seconds, before and after, side by side |
|---|---|
| Talk, with a bit mask of the partner's stamps and a scalar loop | 3.57 and 3.09 |
| With the running maximum and the probes in SSE2, and a window's rows fetched ahead | 3.56 and 2.96; 3.28 and 2.79 |
| Only each hit's rows are fetched | 3.30 and 3.31. Kept, since it is less code. |
| A walk fetches the rows of its next eight processes together | Walks fell from 21 and 20% of a profile to 16 and 17. In six turns the whole was 2.93 and 2.77. |

| Tried, and not kept | Outcome |
|---|---|
| Fetching the senders' rows for each hit, before its trial | 9% slower. Over half the trials come later, behind one that waits for a relay's next frame. |
| [Holding the marks level](../../experiments/level-marks/README.md), so that few wait | 2,200 waits a second, not 6,400, but twice as many windows. No quicker. |
| Trying those behind a wait at once | No quicker |
| Fetching a window's stamps ahead; a quicker way out of `affordable` | Nothing, by their shares of a profile |
| Dropping a backlog's pages sooner | 8% less heap, and some pages were read back |

Collecting was 3% of a node, so `restFor` stays as it is. What fresh memory costs is its first touch: 4 to 13% of a profile.

## A hub cut off

Several faults hid one another. A profile showed only walks, since those are the first to touch a page. Counting the pages that were read back, and the steps that the hub sat out, told more.

| Fault | Cure | Its gain alone |
|---|---|---|
| Late candidates were tried as the hub's events were saved, seconds ahead of its own pairs | They wait for its mark. | 11,000 pages read in the return, not 12,600. In the test, under 1,200 and not 1,767. |
| A candidate waits 5 s for a relay, as do all behind it. Each was then walked from pages that had left memory. At the model load that read back 1.7 to 3.3M events a second for as long as the hub was away, in 730 MB. | Those behind are tried at once. A result is kept once nothing but that relay can change it, and only its two intervals are read again. | In the cut, 50 pages a second and not 180 with 120 towers, and 20 and not 400 with 600. The same checksum. |
| An edge between two hubs passed the bound on meetings, so it took four steps for each slice, and held the hub back meanwhile | The bound is 32 times as high where a histogram of classes shows that few can be hits. | On one log the front moved at 5.8 times real time, not 2.2. |
| A hit was dropped only if the hub had heard of its end within 32 stamps, from one of its first 64 senders. The rest were walked, through hundreds of streams. | It looks five rounds of its senders back. | Following stamps took 3.6% of a node, not 10.7. Other changes lay between those runs. |
| Pages were read into any spare one, so all grew to a hub's size, and they stayed for 700 ms however far the front had moved | Spares are kept by size, and a page goes once the marks have passed it. The log's frames are lent. | A heap of 290 MB, not 359, and 6% less time |
| The marks were looked at only after many frames, and in a return few come. Up to 6,700 pages stayed. | Pages that were read back count too. | Not alone. With the next row, 9% less time in three turns. |
| A hub's window was indexed anew for each partner, or in tiles | It is indexed once, for the union of their windows. | 7% less time in those turns |
| A page that was read back grew column by column | It is sized by the last of its volume. A frame makes room for one spell an event, not three. | The first left 12 to 32% less garbage from reading back. |
| The log's cache spanned 0.9 s, and a slow process's page spans more | It spans three times as much, and takes up to 48 MB. | Not timed alone |

We did not take the simple cure of the second, which is to stop waiting for a relay that has long been away. A pair is promised its 5 s.
A result is kept only by a judge that has all the processes. Among several shards an answer from another may change it, so there a hub's cut still reads pages twice.

The first form of that cure named the timely event as the candidate's need. A split then lost the question about the relay, which a test caught.

## Where that leaves the faults

**The promise is still missed.** Each figure is one run, in seconds from the fault's end to the latest verdict. None had a missed or wrong verdict. Builds did not take turns, and bc6d8532, which took 11 to 22 s, was not run.

| Build | All nodes down | A hub cut off |
|---|---|---|
| dd2160c0 | 20.7 | About 39, on a host that withheld much CPU |
| With the first Talk, and late candidates waiting for the mark | 18.1 | 21.3 |
| With the second, and the hub's stamps | 13.9 | 19.1 |
| With results kept, and whole slices for two hubs | 10.4 | 17.2; 15.5 with the larger cache, and a second trial of open intervals |
| **080e0985** | **13.2, 12.8, 10.6** | **9.7, 7.1, 15.3** |
| Most MB there | 684, 804, 1,041 | 1,540, 1,749, 1,322 |

The first three rows had one seed, and the rest fresh ones. A seed decides how busy the hub is, which we take for the cause of the spread. In the two quick runs the cut itself was dearer, with a p99 of 7.9 and 6.0 s, and we did not find what took their memory.

| Other faults, once each, shortly before that commit | Latest verdict |
|---|---|
| All nodes down, under `recovery-uneven` | **12.8 s** |
| A relay cut off | 1.3 s |
| A clock 8 h ahead | 0.1 s. Run by itself it is refused for 0.15% of `uncertain` time, which is about that tower's six edges for a third of so short a run. |
| Five times the load for 10 s | **12.6 s.** That is a storm, which was judged at 2.6M events a second. A third of the time went on trials. |

## What stands in the way

- **After an outage a node takes about 600 ns an event, and has 420.** No part is over a seventh: walks 14%, the search 14%, the rest of trials and publishing 12%, decoding 7% and the index by time 6%. One node also serves the subscriber to everything, which took 17% there. A fleet's backlog cannot be shared among the replicas, since each judges everything.
- **A hub's return reads every page back once,** which is 40% of a node. Half are of processes that are not its neighbours, and are read for a few events by the second hop of a walk. Two bytes of HLC for each event would not spare them, since some walk passes through every page.
- **Walks between machines stay deep,** and were not measured again. Slow messages leave many hits that none parts directly, and each walk covers all that lies within 5 ms. By our estimate, sharing the walks of one edge would save a third. Vector clocks of 600 entries would cost about 40 ns an event, and end all walks, but need the events in causal order across processes. Not built.
- **The peak and starved hosts** were neither worked on nor measured. Talk serves a late frame's wide window too, if that has 48 spells.
