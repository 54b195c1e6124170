# Fixed: a long chain through a dragged relay refutes nothing

**Found by** reading `cause/walk.go`.

**How it shows.** a is unmeasured and 50 ms fast, with no sign of that. It leaves a state, and tells b through a relay. b then takes the state. A clock that is an hour fast has dragged the relay, which has 600 events between its receipt and its send.
The pair is `possible`, though the saved chain refutes it. With 500 events it is refuted. It is never proven.

**Cause.** A walk goes back for as long as HLCs say that an event may follow a's. Under a drag they say so of every event since the drag, which may be hours. So the walk then stops by dates, two epsilons and 512 events before a's. But a's date is 50 ms late.

| Weighed | Why not |
|---|---|
| Walk on to the drag | Each candidate of a process that the drag has missed would read hours of history. Such walks have [stopped nodes](bugs-found.md) after a step of 8 h. |
| Call a walk that dates have cut `uncertain` | Nearly all such candidates are true violations, and one sign of skew must hide none. |
| Bound a's true time by its arrival | That is only the latest. Nothing says how early an unmeasured event was. |
| Go on where a relay has named a as early | Only the first relay can, and only by a full stamp. |
| Remember how far each stream has been walked for each sender | Exact, and linear in the events for each sender. But it is state for pairs of processes, and must outlast expiry. Not built. |

## A second attempt

**It is wider than first listed.** A relay that is 50 ms slow does the same to members whose clocks are right. With all clocks within epsilon, a chain of any length refutes.

**The contract does not exclude it.** Three sentences come near.

| Sentence | Why it does not serve |
|---|---|
| "Both still miss violations where an unmeasured clock breaks epsilon with no sign" | That excuses a missed violation, and not a reported one. |
| "No chain of messages is searched for skew" | This walk is test 3, which the clock model says that it did not model. |
| With no bounds "the monitor relies on the declaration" | That is said of when time is uncertain. P2 has no condition, and "the brief's promises do not move". |

Nor is it a limit, since the chain is saved. These were weighed too, by reading, and none is exact:

| Weighed | What it leaves |
|---|---|
| Call a cut walk `uncertain` only while just one of the two is lately dragged, as the clock model allows | A drag of over 10 s ago, and two dragged members. It also hides true violations. |
| Keep each sender's greatest lead over a receipt of its stamps, and date it by that | A first relay that is as fast as the sender, and a slow relay further on |
| Keep each receiver's greatest lead, and walk that much further | The dragging clock's lead is an hour, and nothing tells it from a's. |
| Stop at the least HLC of any receipt of the old event | That receiver may not be dragged either. It also costs an index for every stamp. |
| Date a live relay's events by their arrivals | It serves only measured members, and a clock does not keep that bound. |

What bounds the walk exactly is how far a's error can be, and only a search forwards from a shows that. So a fix needs an index of receipts by sender, in every shard, or the memory for pairs above. Both cost the common path, for a wrong answer that is never more than `possible`.

## The cure: say so, but only where a chain can be

We stopped seeking an exact walk. One that gives up now leaves its candidate `uncertain`, with the reason `relay`, like one whose relay has expired.

Alone, that would break P3 in `verify`. Its HTTP senders talk only to each other, and are paired with towers. After one step of 8 h, every walk from a tower to such a sender gives up.
So three things come first.

| Step | What it settles |
|---|---|
| Dates end a walk only if both clocks are measured. | Every walk between the clients' processes. These no longer look 512 events further. An `offset` is only a claim, and does not serve. |
| **Circles**: a union-find of the processes that have ever exchanged a stamp | No chain leads from one circle to another, so such a walk ends at once, and exactly. It is one name for each process, and a lookup for each sender of each page. |
| Within a circle, the walk goes on for 4,096 events. | Nearly all that talk both ways, since their HLCs' counters then end it. |

A link is seen only in its receiver's shard. So a walk that gives up asks the homes of its circle's foreign processes, by a stamp with incarnation 0, and they ask on.
The one walk of a large group has many old events. It had not looked past its dates at all, and now has 4,096 events for each start, and no circles.

**A wrong turn.** At first each shard's leg spent its 4,096 events before it looked at circles. `verify` on three shards was then 37 s late after the step. Now the circles are asked first, and only if they link the two is the question put again, as `linked`.
It then held, with its slowest violation after 3.4 s, as before the change. And at first an expired event past the dates counted as lacking, so a backtest doubted what the cluster had reported. Such an event refutes nothing, and is passed over.

**A second wrong turn.** Each candidate had its own question about circles, which [overloaded three shards](questions-outrun-answers.md) under a drag of 40 ms. One now serves a pair for 100 ms, and the walk's own is asked beside it, on the guess that they are apart.

**What that leaves.** Circles go by the stamps that are saved when they are asked, which on several shards may be 100 ms before a candidate. If the very first message ever between two circles is the chain, lies past the dates, and is saved only later, the pair is still `possible`.

### The price

`BenchmarkTowers`, both builds at once on one core of a busy machine, in one run. The violations that are lost were true or possible ones, and are now `uncertain`.

| Load | Violations before | After | CPU ns an event before | After |
|---|---|---|---|---|
| `tidewell`, `network`, `hubs`, `uneven`, `busy`, `unbounded`, `draggedfar`, `draggedhubs`, `doubt` | | The same | | Within the noise of one run. Noting circles is about 1% of the judge, by profiles of three loads. |
| `dragged`: 600 unmeasured towers, one a minute fast | 281,472 | 281,467 | 6,113 | 6,793 |
| `draggedblind`: all unmeasured, and dragged by a day | 52,616 | 52,616 | 848 | 901 |
| `draggedblindhubs`: the same with hubs, and few messages | 90,277 | 90,210 | 3,564 | 3,389 |

**What still pays in full** is an unmeasured process that writes to a busy, dragged one and never hears back. Its pairs with those are `uncertain` in place of `possible`, until the drag has passed or both are measured.
So is a large group with such a member, even one that writes to nobody. Past 16,384 names in a shard, all are taken for one circle.

**Test.** `TestAWalkUnderADragRefutesOrSaysThatItGaveUp` has pairs and a large group, on one judge and on three. Twelve of its 22 cases were wrong before.
