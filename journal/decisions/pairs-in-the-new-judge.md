# Pairs in the new judge

Package `core/pairs` judges every rule whose predicates have two processes, and `core/join` holds its hash tables.

## The problem

The [prototype](new-judge.md) visited every edge at every heartbeat, and moved a large group as one front. An earlier study had measured 1,970 ns a predicate-second on idle edges, against the old judge's 257. On the loads here:

| Load | Old judge | Prototype |
|---|---|---|
| `idle`: 50,000 processes, a million edges | 7.4 µs a heartbeat | 37 µs |
| `churn`: 20,000 members, 1,000 joining and leaving a second | 14 µs an event | Not finished in 100 s |
| `clique`: 500 members, 2,000 changes a second each | 1.3 µs an event | 0.33 µs |

Its group moved at the slowest member's pace, waited 2 s for a silent one, and visited a joiner with every member. Nobody could leave. Bands and lists tried every pair of intervals that were near in time.

## The design

**Every member has its own mark, in a group too.** One function, the visit, judges a pair's window exactly. The rest only chooses which pairs to visit, and it may choose too many.

| Part | What it does |
|---|---|
| Graph | Visits the edges of the members that moved. Edges lie in one array by owner, and a task is 32 of them, so a hub spreads over the cores. |
| Idle edges | A candidate lies where a spell begins. If neither end has begun one and their clocks agree, the edge is not even read. |
| Index | A group keeps recent spells by key. A member that moves looks its own up, and then adds them. Whichever of two members comes second finds the other. |
| Keys | A class, a band or an item of a list, with the role in which it is offered. So `a.owner == b.name` and `a:`/`b:` groups hash too. |
| Debts | A member behind the index's horizon needs everyone's spells read again. Debtors share that: a step runs the earliest window and the latest. |
| Backlogs | Members with over 2 s to judge move in the order of time, from a heap. |
| Quiet pairs | Have no state. A sweep, about once a second, publishes them as one `GroupClear`. A pair with a finding gets a timeline, and gives it up at a sweep once its last verdict is clear. |
| Troubles | A member's gap, error or doubtful clock. Above 64 members it is told once, for all its pairs. Otherwise all its pairs are visited. Each trouble remembers which it was, so a group may cross that size both ways. |
| Eras | For each second, one hull of the clocks that agree. A clock that does not fit is a trouble. Each era starts from the majority, so a bad clock that comes first is not taken for the norm. |

The horizon is state, since it decides who moves when. The index is a cache: a restore reads it again, and finds the same pairs. It holds about two million spells at most, and far fewer while nobody lags.

**One seat for all a process's stays.** With a seat for each stay, a pair's old timeline could still wait for a relay when its new one published, and the order would break.

**Connecting.** A million edges take 94 steps, with a median of 9 ms and a worst of 61 ms on a busy machine. With the 50,000 seats they hold 123 MiB, and 11 MB in a checkpoint. The checkpoint has the edges themselves, since during a change they come from two topologies.

## What each change gained

CPU ns an event, on one core of a busy 32-vCPU machine, from single runs. Runs of one build vary by up to 30%.

| Change | Load | Before | After | Old judge |
|---|---|---|---|---|
| Skip steady edges, and sweep | `idle` | 37,000 | 13,000 to 17,600 | 7,400 to 9,100 |
| Keep the partner beside the edge's index; reuse the sweep's memory | `idle` | 13,000 | 8,700 | |
| Compare each clock once with one hull, and not with each partner's | `idle` | 8,700 | 6,500 | |
| The index, in place of a front | `churn` | Unfinished | 9,900 to 16,700 | 13,200 to 14,200 |
| Keep a copied hull off the heap | `churn` | 1.2 times the old | 0.9 to 1.2 times | |
| The index, in place of a front | `clique` | 330 | 670 to 790 | 1,300 to 1,400 |
| Keep the hashes of lists in the page, and filter by a bitmap | `lists` | 1,900 to 2,070 | 870 | 690 to 780 |
| The same, and join the spans of a key that goes on | `longlists` | 76,000 and 234 MiB | 48,000 and 43 MiB | 27,500 and 38 MiB |
| Walk all of a member's chains in step, with prefetching | `backlog` | 2,130 | 1,270 | 1,500 |
| A second tier for wide bounds | `vagueclique` | 24,000 | 1,440 | 1,530 |
| Try only the last violation that a proven fold takes in | `storm` | 6,500 | 2,900 | 610 |
| Decide the waiting candidates before that | `storm` | 2,900 | 2,400 | |
| Backlogs in the order of time | `check` of 22,500 members, 200 at once | 11.6 s | 2.6 to 2.8 s of CPU | 3.0 to 3.5 s |

So the index costs a busy group twice what the front did. That is the price of waiting for nobody.

## Wrong guesses

- **One reach for the whole group would do.** One member with bounds of ±50 ms made `clique` 15 times slower than the old judge. Members whose reach is over four times the median now go in a table of their own.
- **Members with a backlog could each move by their own stride.** `check` adds a whole file first, so every member that would ever exist moved at once, out of order, and was walked at each step.
- **A hull of good clocks needs one reference.** Clocks with the references {1,2,3} and {2,3} then had none in common, and good members were blamed. The oracle showed it with groups of two counted as large. A hull now keeps every common reference.
- **A seat begins with its track.** After a change of rules it does not. What had ended just before was missing from the index, and a relisted member's first event was taken for the end of a gap.
- **Spare spells in an owner's index of keys would save rebuilding it.** `farlists` did not move beyond the noise.
- **A state that fails against itself is broken.** `a.x / (a.y - b.y)` fails against itself always. So that test counts only for a state with no class, or for a missing field.

These were weighed and not built. Blaming clocks at the sweep would read every member's pages again, and could blame time that was already published. A fixed centre with half of epsilon each way would blame good clocks at the edge of a 4 ms spread. One index for a large topology has longer chains than a member has edges.

## Against the old judge

`go test -run xxx -bench Towers -benchtime 1x`, in `internal/judge/core` and in `internal/judge/detect`. Both take their loads from `testbed/field`, with no limit on the heap. The old judge is that of bc6d8532. Each figure is the new judge's CPU time over the old one's, from alternating runs on one core.

| Mean | Loads, with each run |
|---|---|
| Under 0.6 | `draggedfarwide` 0.20; `general` 0.24; `lateclique` 0.26; `draggedwide` 0.32; `draggedclique` 0.35; `draggedfar` 0.35; `lastingwide` 0.36; `dragged` 0.39; `draggednear` 0.40; `draggedsparse` 0.43; `clique` 0.41, 0.46; `busy` 0.44; `fastfar` 0.47; `bandclique` 0.48; `skewed` 0.49 |
| 0.6 to 0.9 | `wide` 0.60; `unbounded` 0.62; `draggedhubs` 0.64; `spread` 0.65; `listclique` 0.71; `nearly` 0.77; `network` 0.74, 0.86, 0.79; `prompt` 0.80; `tidewell` 0.84, 0.68, 0.91; `silent` 0.84; `backlog` 0.81, 0.87; `behind` 0.88; `farsilent` 0.89 |
| 0.9 to 1.15 | `loose` 0.92; `idle` 0.73, 1.07, 0.96; `bands` 0.92; `late` 0.97, 0.93, 0.89; `vagueclique` 0.94; `brisk` 1.01; `draggedoutage` 1.01; `small` 1.03; `churn` 0.92, 1.16; `peak` 1.01, 1.08; `longlists` 0.94, 1.23, 0.96; `outage` 1.10; `far` 1.11; `hubs` 1.23, 1.02; `fleeting` 1.13 |
| **Slower** | `lasting` 1.25; `lists` 1.30, 1.50, 1.29; `murky` 1.37; `farlists` 1.27, 1.41, 1.70; `storm` 3.55, 3.54; `farstorm` 6.12 |

- **Storms were not at parity,** until [edges rested within their folds](resting-in-a-storm.md).
- **Lists are not either.** An owner's table is built again for each window.
- `murky` has an `all` rule, and `lasting` has `for`. Each had one run, and neither was profiled.
- The counts of violations in the timed second agree to 1%, except in `general`, `silent`, `farsilent` and the storms (5 to 16% fewer), and in `dragged` (11 times as many). Folding and waits may explain that, but it was not looked into.
- The heap is smaller where it was large: 350 MiB against 666 for `idle`, and 295 against 812 for `churn`, with nothing expired. It is 10 to 45% larger for `peak`, `far`, `behind`, `busy`, `skewed`, `spread`, `draggedsparse`, `nearly`, `longlists` and the storms.
- Only one core was timed, so the spread of a hub's edges has no figure. A group's lookups run on one core, and its visits on all.

## Checks

The tests generate *crowds*: 2 to 9 processes that join, leave, crash, return, fall silent for up to 8 s, lose fields and step their clocks, under seven forms of condition. An audit by brute force knows their true times.
It requires every true violation, no false proof, order, no hole, no span while a member is away, an end at each leave, no clear time in a gap, error or skew, and a cause for each doubt.
They run as small and large groups, as graphs, all at once, through changes of the topology and splits, and with an index so small that most members have debts. 2,400 crowds passed the first version. Other tests require the same bytes whatever the cores, caches and restores, and the violations of a search with nothing to hash.

The audit excuses one thing. In a large group, skew may be put on a good clock once another has strayed, since among so few the bad ones can be the majority.

**Both judges ran 500 crowds,** and agreed on 67,110 violations with their certainty. These are all the differences:

| Count | Difference | Why |
|---|---|---|
| 352 | Only the old judge reports it | It begins at the last good event before a step. That instant is now part of the `skew`. |
| 2 | The same | It ends at the first good event after one. |
| 7 | The same | Both clocks had stepped. The clock model calls that time `skew`. They were not traced further. |
| 11 | Only the new one | A stream stopped while its partner's clock was out, and its last instant fell outside the skew. It was true, but depended on how frames arrived. That instant is now `skew` too. |
| 1 | The same | A true violation of an interval with one event, before a crash. The old judge called it `gap`. |
| 4 | `proven` where the old one said `possible` | Each is true, and lies at the edge of a skew. |
| 0.02% of clear time | Now `uncertain` (0.05% with a stray clock) | Gaps are widened. No time is clear that was not. |

## Limits

- In a large group, a clock is compared with the hull of the others. That can be `skew` where each pair would be `clear`: at the far edge of a spread that is just over epsilon, or where bad clocks are the majority. It hides no violation.
- An era lasts until the furthest member has been passed. One member whose labels are far ahead keeps it open, and clocks that drift together by over epsilon are then blamed.
- Quiet spans that rest on offsets say `declared`, since a `GroupClear` has no third basis.
- A condition with no equality, band or shared item visits every pair that is not ruled out by its own state. An error that only a pair shows has a verdict for each pair.
- A debt reads every member's spells of its time. A member that always lags by more than the index holds pays that for each frame.
- A member that has left is kept until its time expires, so that one which reports late is judged against it.
- A storm's rate counts the violations that are not tried by one sample in each window.
