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

**Test.** `TestAChainThroughADraggedRelayRefutesAPair`.
