# Ruling out an `all` rule's witnesses by messages

`skewmon bench --profile paused --network` has an `all` rule over 600 towers. Each fails it an eighth of the time, for about 0.5 ms, and bounds are 4 ms wide. So the sieve rules out nothing, and nearly every opening looks like a witness.
At 1.2M changes a second every verdict was over 10 s late. In a replay of that log the rule took half the time, nearly all in walks, and judged about 0.2 s of events in 6 s.

The search goes backwards. It takes each member's newest satisfying interval, and moves starts back until messages set them apart. At the next opening it begins again.

| Option | Outcome |
|---|---|
| Divide the rule's time among the cores | Not built. It is far more than two cores short. |
| Vector clocks | Not built. They are 600 numbers for each event. |
| Go forwards, by direct stamps alone (chosen) | A member's position only rises, so an event is read once. The replay made one visit for every four to eight events. |

A stamp that is overlooked only leaves the cut further back, so it needs no relays, and reads only the last 32 stamps at a visit. It never finds a witness: where it rests, the exact search takes over.
We feared that it would often rest without one. In the replay a single cut lasted throughout.

| Detail | Why |
|---|---|
| A cut begins only after the search has wasted 32 units for each member within 100 ms | That is about what beginning costs. With narrow bounds the sieve is cheaper, and ends the cut. |
| It moves at each tick, also while a member is silent | The events are then in memory, so the member's return reads almost nothing back. |
| A member's restart ends it | An interval of the new incarnation has heard nothing that the old one did. |
| It reads its furthest label again at each turn | A clock that returns from a leap lowers labels that were already given. |

| `paused --network`, on nodes of two cores. One run each. | Before | After |
|---|---|---|
| p99 before, during and after the pause | Over 10 s each | 150, 244 and 344 ms |
| Most memory | 1,046 MB | 491 MB |

The pause was 5 s before, and 10 s after. A cut that pushes senders one event too far loses every witness in `TestACutHidesNoWitness`.

## What is left

- A cut starts four epsilons back, so it is of no use for that long after a witness. Nor is it used for as long after a member joins.
- With few messages, wide bounds give real `possible` witnesses at most openings, and each is work. `TestVerdictsAreInTimeOnANodeWithNoTimeToSpare` still shows that.

## An independent test

Members closed or crashed and restarted at random, in groups of 2 to 16, some with late frames. In 3,293 runs the witnesses were the same with cuts as without.
That says little: with both guards against a restart removed, nothing differed either. Few cuts were alive at a restart, only 55 in 1,586 runs that began one at every chance. Those guards were therefore checked only by reading.
