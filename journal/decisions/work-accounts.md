# One account of work for each rule

## The problem

The detector had nine schedulers, and three of them paced a backlog: rounds at a tick, `pressure`, and the leader's extra steps. Each had been added for one
symptom. Four faults came from them.

| Fault | Cause |
|---|---|
| A costly rule stopped every other rule, and all saving | A turn's cost was counted in events. One evaluation by CEL, at 2 µs or more, counted as much as one by a closure, at 30 ns. |
| Backpressure was off for good after twenty changes of rules | "Many are behind" was a share of all slots ever used, and slots were never used again. |
| A violation behind 110,000 relay events stayed `uncertain` for good | The walk gave up at 100,000 events, and the verdict was final. |
| A busy crowd was `uncertain skew` on perfect clocks | Its search had an allowance, and passed over time when that ran out. |

## How cursors stay the same on every replica

A cursor is a verdict's ordinal, so every replica must publish in the same order. There were two ways to keep that.

| Way | For | Against |
|---|---|---|
| **An order that follows from the log, with work counted in fixed units** (chosen) | Cursors, the verdict log and subscribers stay as they are. Replicas can compare one running checksum. | The units are a guess at time. A fast machine cannot do more at a given entry than a slow one. |
| A cursor that names the slab and the predicate | Each replica schedules as it likes | A lagging predicate publishes into the past, so a cursor needs a position for each one that lags. That is a million positions in `idle`. |

The second was not built, since its cursor has no bound. What the first lacks, the use of idle time, comes from the one thing that is still replicated: a leader that
has been idle puts a number of extra steps in its tick.

## What replaced them

Each rule has a credit. A saved event pays 8 units, of about 100 ns each, to every rule that reads its process. A step without frames pays 32,768. A turn is charged
what it did, with an evaluation charged at the rule's own estimate of its cost. What cannot be paid for waits in the rule's queue, oldest first.

- **Backpressure needs no controller.** A rule that costs under 0.8 µs an event is always paid for by its own events. It is judged before the next entry, so a
  node that is short of cores slows down, and its senders are refused by the limit on the log. `pressure` is gone.
- **Polling is gone.** On a dense graph the credit runs out, predicates wait in the queue, and each turn then covers more frames. That is what polling did.
- **A costly rule runs into debt,** and only its own predicates wait. `status` names a rule whose queue has not been empty for 2 s.

I first meant to give a backlog only a quarter of what live turns leave, so that a costly rule would cost others less. That has a stable bad state: once every predicate
of an ordinary rule is in the queue, each event pays less than it costs, and the lag grows while saving goes on at full speed. So the backlog gets all that is left.

I also meant to delete the leader's extra steps. With one tick in flight, 3 ms of work on four cores would be followed by a round trip of 2 to 3 ms, so catching up
would use a quarter of the machine. They stayed.

## Work that cannot be cut

A walk could be made to resume, but its state would have to go into checkpoints. It is bounded anyway, by the events within a few epsilons. So it runs to its end, and the rule pays afterwards.

The search for a witness can double with each restart within epsilon. It now remembers the choices that failed, and can stop after any of them.

Without its allowance, a crowd of 100 on bounds 8 ms wide took 53 s to judge 0.2 s: 34,000 witnesses at 1.5 ms each. Late for ever is no better than uncertain, and it also
keeps all history from expiring. That is 170,000 violations a second, so it is a storm, but counting 100,000 of them each second would take 150 s. A crowd's rate is
therefore taken over 10 ms, and its fold is not searched. The price is that such a fold cites its first witness, although a later one might be proven.
