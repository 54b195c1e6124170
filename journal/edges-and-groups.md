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
- The oracle agreed on 101 seeds of each world but one. In `change-midway-dragged`, seed 73 calls a pair's `skew` needless after epsilon is lowered. A relayed message between the two had come 6 ms early before the change.
  The doubt is on the safe side, and seems to be about clocks and not groups. We did not trace it further.
