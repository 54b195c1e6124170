# Open: a long chain through a dragged relay refutes nothing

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

**Test.** `TestAChainThroughADraggedRelayRefutesAPair`.
