# Several topologies, values on edges, and two groups

## The problem

A separation for each edge could be written only by putting each tower's table in its state. No index understood that, and 10,000 changes a second fell behind.
A cluster had one topology, so a rule at two hops on another graph could run only in `check`. A rule between writers and readers also paired readers with readers, and was `uncertain` there.

## Where an edge's values live

| Option | Outcome |
|---|---|
| A compiled rule for each distinct row of values | Not built. Measured interference has a different number on nearly every edge, and each rule classifies every event again. |
| Each pair keeps its values | Begun, and dropped. A process that first reports after its edge was removed is judged by a predicate that is made then, when no pair is left to ask. |
| A fingerprint of the table is part of the rule's version | Not built. Adding one tower would restart every predicate. |
| **The version owns them** (chosen) | Edges come and go within a version, and it remembers the values of those that went. A changed value starts a new version. A checkpoint holds only what the newest rules lack. |

A class is worked out with the edge unknown, so one class serves all of a process's edges. The distance index uses the column's greatest value.
One edge with a huge separation therefore slows the whole rule. An equality that reads the edge, such as `a.f == b.f + edge.offset`, has no index.

Only columns that a rule reads are parsed and kept, so a free-text column can refuse nothing. A column has one kind. We refuse `n/a` among numbers, and `1,5`, since as text they would make every verdict an `error`.

## Two groups

A large group's quiet pairs were already filtered by a matrix of places, which says which shard owns a pair. A role is one more part of a place, so stored spans and their readers did not change.

A writer's state lacks the reader's fields. Classified for both sides, it could match anything, and every pair would have stayed a predicate. A member of one group is now classified for that side alone.

## Figures

`check`, on a busy machine, one run each. The radio graph is COST 259's siemens1, with 13,817 edges and 101,200 events. The groups are ten idle writers, and readers of whom half are reading.

| | Seconds |
|---|---|
| A constant separation | 0.47 |
| `edge.separation`, from 1 to 3 | 0.47 |
| Two hops on its handover graph | 0.22 |
| 4,000 readers, 80,000 events, at first | 3.9 |
| Each role filed apart in the registry | 5.3: no gain seen |
| And in `check`'s search of the streams' tails | 0.65 |
| 40,000 readers, 800,000 events, with those two | Over 30 |
| And the registry's open intervals in a doubly linked list | 9.0 |

Our guess was the registry, where readers met each other. Samples of the stack then showed the tails, which matched patterns for every two readers. The last row helps any group in which thousands share a class.

## What the tests found

- A change to a group's lists starts a new version, and that reported each standing violation again. Two versions now count as one for a pair whose link is the same.
- The oracle agreed on 101 seeds of each world but one, in which it was wrong itself, as follows.

## An independent test

**The `skew` of `change-midway-dragged`, seed 73, is needed.** A process's first event reaches its partner 6 ms early, and so does its third, through a relay. Its second then comes directly, after 14 ms, and its fourth through a relay, both in time.
The audit kept the two causes apart, and let the second event answer the first. But the third shows that the skew outlasted the second's sending, so that message was only slow. A chain never ends a direct message's doubt.
The audit now knows this, and also demands the doubt where a clock is bad. The four `offside` and three `change-midway` worlds passed 1,500 seeds each.

**On real nodes.** Four rules (an edge's value, two hops, two groups, and lists) ran on three nodes, with one shard and three, and groups of 6 and 24. Four changes altered values, edges and groups.
One node was killed, then all, and then each was restarted in turn. Clocks were up to 4 ms apart, and the test knew true time.

| Checked | Result |
|---|---|
| 36,530 true violations in six runs | All proven, and nothing else violated or uncertain |
| A violation that stands across a change | 20 were reported again. In those that we looked at, the pair's value or ways round had changed, counting 2 to 2.0. |
| Four backtests of other values | Exactly the 20,336 true violations |
| `report`, alerts, the page, and `rules show` applied again | No fault seen |
| 80 explanations, 50 of them nearest to a change | Each had the edge's value of its time, if any, and its exported trace gave the verdict |

**Tables as spreadsheets save them.** Of 123 variants of two tables, one was misread. With points between thousands, a separation of `3.000` became 3, so violations would have been `clear`.

| Option | Outcome |
|---|---|
| Refuse points where semicolons part the values | Not built. Such locales also save with tabs and commas, and `0.25` is not in doubt. |
| Refuse every value such as `1.200` | Not built. Any long column of measurements has one. |
| **Refuse a column that reads both ways throughout** (chosen) | Tables parted by spaces are exempt, since no spreadsheet saves them, and stored rules must read back. |

**A column with units.** One in which every value is like `3 MHz` was accepted as text. Under `<` all time was then `uncertain`. Worse, `a.ch == edge.ch` was `clear` and `!=` a proven violation, since CEL holds a number and a text unequal.
`3,5`, and one text among numbers, were refused already.

| Option | Outcome |
|---|---|
| Read `3 MHz` as 3 | Not built. The next row may say `500 kHz`. |
| Give CEL's checker each column's type | Not built. A state's fields have none, so neither has `a.ch - b.ch`, and that may equal a text. |
| Demand `string(edge.x)` wherever text meets a field | Not built. It would refuse the plain `a.band == edge.band` on `n78`. |
| **Work out from the operators what each use needs** (chosen) | It also refuses `yes` for a bool, a number compared with `"3"`, and text that `int()` cannot read. |

Beside a bare field the operators show nothing. There, text that reads as a number with a unit is refused, until the file or `string(edge.x)` says which is meant. That includes a name such as `5G`.

An independent test found no change for the examples, the manual's rules, or 56 respellings of the radio example's table. Of 39 further conditions, five were wrongly refused and now pass: `5G` as a key of a written map, and a number in a list under `size()`.
The check still does not follow a guard, as in `edge.x != "none" && int(edge.x) > a.n`, nor learn from a loop's list that its variable is text.

**`bench --rule edges`.** p99 in ms at 1.2M/s, on three nodes of two cores, in runs of 7 s that took turns on a busy machine. No verdict was wrong, missed or uncertain.

| | `channel` | `edges` |
|---|---|---|
| Over loopback. The output of two more pairs was lost unread. | 46, 61, 28, 90, 52, 71, 62 | 119, 215, 47, 126, 71, 62, 82 |
| With `--network`. Runs in brackets do not count, as the towers ran late. | (116), 121, 372 | (1,366), (7,148) |

Over loopback the medians are 61 and 82 ms, which is 1.3 times, but three pairs were over 1.5. Evaluating the condition took 3.6% of the nodes' time, and loading the edge about 0.5%, so there is little to gain there.
With `--network` the nodes used 1.6 to 1.7 cores against 1.2 to 1.5, and fell behind. Our guess is the index: bands of the greatest separation pass three times as many pairs as match. That is not confirmed.
