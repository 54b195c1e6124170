# Cheaper walks

With [slow messages](../measurements/slow-messages.md), causal walks were a quarter of the judge at 2 ms, and half with slow borders (`bench --sites 6`). The aim was to make them three to five times cheaper, with the same answers.
**That was missed. They are 1.35 times cheaper at 2 ms, and 1.9 times with borders or hubs.** With messages of 0.2 ms they gain nothing, and the judge takes 3% more.

## How it was measured

Logs of real nodes were [replayed](../../experiments/replay/README.md) on one core, with folding off. Each change gave the same checksum of the violations and their certainty.
The machine was a busy Xeon, on which one binary's time varied twofold. So the figure is the walks' share of a profile, which varied by a point or two. "Times cheaper" compares walks with the rest of the same replay.

| Share of a replay, in three turns | Before | After | Times cheaper |
|---|---|---|---|
| 2 ms everywhere | 22.5, 21.9, 23.1% | 17.3, 17.1, 19.2% | 1.35 |
| Slow borders | 41.4, 41.0, 41.0% | 27.2, 26.4, 27.6% | 1.9 |
| Hubs (`uneven --network`) | 40.3, 38.2, 39.1% | 25.4, 26.1, 23.7% | 1.9 |

| The [judge alone](../../experiments/slow-messages/README.md), both builds at once on one core, ns an event | Before; after | Change |
|---|---|---|
| 2 ms | 731, 590, 605; 643, 532, 547 | −10% |
| Borders | 1,328, 1,349, 1,461; 1,093, 1,021, 1,191 | −20% |
| 0.2 ms | 382, 548, 672; 393, 567, 695 | **+3%** |
| 0.2 ms, with bounds of 0.1 ms | 364, 240, 292; 382, 240, 272 | None |

A decoded event also takes 8 bytes more, of about 70.

## What walks were like

| A refutation that finds no chain | 2 ms | Borders | Hubs |
|---|---|---|---|
| HLCs from its start to its goal | 0.7 ms | 1.2 ms | 0.5 ms |
| Streams that it visits | 8 | 33 | 163 |
| Of those, visited only to find that the event is too early | 5 | 16 | 136 |
| Stamps | 14 | 124 | 338 |
| Visits that clock bounds cut short | None | None | None |

A quarter to a third of all walks find a chain, nearly always a direct stamp. A tenth lack a relay, and are made again. That is so too in the logs of nodes that were seconds behind, where they take 10 to 17% of the stamps.

**The roofline.** At 2 ms walks read each stamp about 1.5 times, so no sharing can gain much, and only a cheaper stamp can. With borders they read it five times.
On this machine a line that is not in the core's own cache costs 120 to 200 ns, or 20 ns among many that are asked for together. A walk that was made twice took half as long the second time, so about half of the cost is memory and mispredicted branches.

## What was kept

There is still one walk. Each row is on top of the last.

| Change | 2 ms | Borders | Hubs |
|---|---|---|---|
| A page has one bound for all its clocks, so that a scan compares none. Stamps are queued with no branch. | 1.35 | 1.7 | 1.3 |
| The walks of a step share the page that each stream last needed. A stamp is looked up as it is queued, and dropped if it is too early. | 1.0 to 1.4 | 1.0 to 1.2 | 1.1 |
| A column of 8 bytes an event, with its HLC as a rank and the end of its stamps, in place of 40 bytes | 1.0 | 1.25 | Not alone |
| Where walks outnumber the streams, the first to need a page fetches 80 events of it | 1.15 | 1.1 | None |
| A long run of stamps is searched for a direct one first | None | None | 1.2, with the column |
| The page's bound has its references in order, so that it is five comparisons | Within the noise | 1.0 to 1.06 | Not alone |
| The fetch before an edge's trials takes the column too | Walks fell from 18 to 16% | None | None |

The last row came after the tables above. The rows were timed at different hours, and before and after marks moved in rounds, so they multiply to more than the whole. Part of the first one's gain may be misses that passed from the walks to the trials.

A rank is exact only if the page's HLCs are multiples of the SDK's grain, with counters under 256, within 275 s. Any other page is walked by its records and clocks, as before. So is one whose bounds are narrow enough to cut the walk short.
Which page a stream holds changes no answer and no charge. `TestWalksAgreeWithVectorClocks` compares a walker that holds pages with one that does not, and both with vector clocks.

## What failed

[The patches](../../experiments/walks/README.md) are kept. The first five are from an earlier study at dd2160c0, and give the change in a whole replay.

| Design | 2 ms | Borders | Why it lost |
|---|---|---|---|
| A scout: a lean search by HLCs that answers "no", before the walk | −1% | −11% | A second walk, which gives up at anything unsaved. It also rebuilt a table of senders for each page in each step. |
| The scout on 8 bytes an event | −3% | −11% | The same. Its column is the one that was kept. |
| The scout on a row of newest stamps | −1% | −11% | Building rows costs what they save. |
| A vector of 64 bytes carried forward with each event | +4% | −8% | The pass costs 180 ns an event, and spares half of the walks. |
| Pruning by the least delay into a cluster | +7% | +8% | One quick crossing cancels it. |
| One number carried forward: the newest HLC in an event's past from another site | No use | **−6 to −14%** | See below. |

**That number is the best design for borders that was not shipped.** It leaves a quarter to a seventh of the stamps, and walks fell from 25 to 21% of one replay and from 35 to 26% of another. Its own pass is half of what remains.
But the patch is told the sites, and checks no stamp. A judge would have to find the sites from delays, where one link taken for quick joins two of them. They would also belong in the checkpoint, since they decide what a rule is charged.

| Smaller tries | Outcome |
|---|---|
| Fetching the stamps of the next eight streams in the queue | The stamps' loop fell from 18 to 14% of a replay, and the fetch took 4%. |
| Letting go of the pages every 120 walks, so that they are fetched again | The loop fell from 7 to 3.8%, and fetching and finding pages took that back. |
| A sieve: in each step, the ranks that a block of 64 stamps names are looked up once, and walks pass over those that are too early | Walks rose from 17 to 23% at 2 ms, and from 26 to 30% with borders. The lookups wait for the same memory. |
| Searching each walk's first stamps for a direct one, however few they are | No gain, even after an outage, where two walks in three end there |
| Taking the grid's edges in strips of six towers, so that each tower is needed at one time | Nothing in five turns on each load, whose noise was 15% |
| Finding the pages of all a scan's senders together | Nothing |
| Signs and masks in place of the loop's comparisons | 53 instructions a stamp, not 55. Go spills five registers either way. |
| Seeking first the half of a proof whose HLCs are closer | 1% fewer stamps |

These were counted, and not built:

- **Resuming a walk that lacked a relay** would spare 8 to 14% of the stamps, and put each waiting walk in the checkpoint.
- **Sharing along an edge.** An edge at a border walks every 2 ms, over 1.2 ms, so its walks seldom overlap. Those that do are of different edges, with different goals.

## Wrong guesses

- I took the walk for a waste of instructions, and expected a lean loop to gain five times. The first change gained 1.4, and the last one, which took about a quarter of the instructions, nearly nothing.
- I then blamed the first touch of each page, and fetched whole windows. The same loads still waited. A core's cache holds much less than its size here, probably since it is shared, and huge pages gave no more reach.
- The gain from sharing pages needs long steps. With quick messages a step has few walks for each stream, so finding its page costs what it did.

## What stands in the way

The stamps' loop is 40 to 50% of a walk, and over half of that is waiting for three loads: the link, its sender, and the sender's rank. Each design that moved those loads elsewhere paid for them there.
Only reading fewer stamps would gain more, and the one design that does needs to know the sites. None of this was timed on a quiet machine, where instructions would count for more.

## Other loads

| Load | Walks | What takes the time |
|---|---|---|
| The backlog of an outage | 13 to 17% of the judge, mostly for proofs | Finding candidates is 31%, and decoding 15%. |
| A hub's return | 15% of the judge, from 23%, and 25% more in the pages that they read back | Of those pages, a third are read for the search too, a third for a relay's stamps, and a fifth only to find that an event is too early. |
| `for`, with 2 ms messages | 18% | Joining and measuring stretches is 27%. |
| A count of 600, with 2 ms messages | Under 7% | Reading every member's state for each trial is 30%, and their views 27%. |

Neither of the last two keeps up at the model load on two cores.
