# Following every chain

## The problem

A chain of messages that ends more than epsilon before it began shows skew. Four limits kept such a chain from counting, so a budget decided a verdict:
a search stopped after 256 steps, the Go SDK's stamps without times started none, and both late relays and events from before a rule were left to a summary with a budget.
`chains_test.go` has each as events and verdicts, and each failed. The limits were there because [one fast clock drags every HLC](../bugs/dragged-stall.md), which then says nothing of where to stop.

## What was built

A chain from `a` to an event `e` is early exactly if `e` follows `f`, the first event of `a` whose reading exceeds `e`'s by over epsilon. So the search stops at `f`'s HLC and bounds, and not at a reading.
Under a drag the HLCs' counters still rise with the messages, and where two processes talk, `f`'s has nearly always passed `e`'s. Then no search is needed.

| Part | Job |
|---|---|
| `track.Origin` | Finds `f`. A slab moves it along both streams, about one step for each epsilon, and stops only at a receipt that needs a search. |
| `track.Pursuit` | Reads back from a receipt. It stops when the turn's share is spent, is in the checkpoint, and reads no relay's event twice. |
| `hearing` | Takes in one receiver's messages and chains, for pairs and `all` rules alike. |
| `review` | Runs a hearing over kept events: those before the predicate began, back to a message or a measurement that answers all earlier chains, and those whose relay was overdue. |
| `drags` | Says where a process's HLC was ahead, so that good clocks pay for none of this. |

The summary stays, for events that have expired. Predicates now tell it what they find, so a long chain also contradicts offsets.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| No summary | A rule that begins after the events have expired would forget skew that is known today, or else doubt every pair that was ever dragged. |
| A second HLC without the fast clocks, computed on saving | It needs causal order across shards, and a slot for each event. A clock 20 ms fast is not known to be bad, and would drag it too. |
| A second HLC in the SDK's stamps | The released SDK refuses any other stamp. |
| Groups of processes that have ever exchanged stamps | A shard sees only some of the links. |
| One search for a whole group, in order of reading | Linear, and the likeliest way to close the fault in large groups. A join's members advance apart, so it has no such order yet. |

## What went wrong on the way

Timings are from `BenchmarkTowers` on a shared machine, and serve only to compare.

| First version | Seen as | Fix |
|---|---|---|
| If `f` was not saved yet, the search used `a`'s last event | `draggedfar` took 5 times as long as with no search. Half of a 10 ms frame lies within epsilon of its end. | The pair waits up to 0.5 s for `a`'s next frame. |
| A pair reviewed its past each time that it passed over events, while its partner's labels were a minute ahead | `dragged` took 12 times as long | One review, when both have begun. It is then as fast as before. |
| `f` was found by its label | Verdicts depended on the order of arrival, since a reported step moves labels and not readings (`reported-step`, seed 9). | It is found by its reading. |
| A chain from a clock known to be bad began a dispute | The same (`leaps`, seed 25). | It begins none. |
| Past a direct early message, the search took its origin's HLC for a reading | Under a drag the horizon then lay a day ahead, and a message that was sent before a later chain ended the doubt. | It takes the receipt's reading. |
| The summary noted a chain before its origin was saved, and known to be bad | Verdicts depended on the order of arrival (`leaps`, seed 3793). | That is checked when a predicate takes it up. |

The oracle also showed an older fault. A message that only a later, narrower epsilon calls early was handed to a predicate of the time before (`change-midway`, seed 9).
It now has worlds with the SDK's stamps, with HLCs that begin dragged, and with a busy relay.

## Cost

Instructions of the judge for each interval, by cachegrind, over 0.4 s of 600 towers.

| `BenchmarkTowers` | Before | After |
|---|---|---|
| `tidewell`: the usual load | 1,767 | 1,788 |
| `network`: bounds of ±2 ms | 2,651 | 2,705 |
| `draggedfar`: the same, with every HLC a day ahead | 2,582 | 3,919 |

Of the 21 more under the usual load, 13 note how far each HLC is ahead.

## Large groups

An `all` rule over more than 16 listened only after a stamp with a time, so it missed chains with none, even among unmeasured members. It now passes over just the receipts that its members' bounds rule out.

Chains to a measured Go SDK process were never sought in a large group. With coarse bounds and dragged HLCs, each receipt costs about 0.45 µs for each member before any search begins, by a profile of `draggedfarwide`.

| Option | Outcome |
|---|---|
| Always search | 600 towers receive 1.2 million times a second, so the rule would need some 300 cores. |
| Doubt what is not searched | Good clocks on a slow network would be `uncertain` for as long as the drag lasts, which may be days. |
| An `allowance` of a twentieth of the time judged (chosen) | A drag among a few members, or a group at modest rates, is searched in full. `draggedfarwide` and `draggedclique` take as long as before, within the noise. A budget still decides past that. |

The allowance goes by labels, since `check` has no log time. A join spends it at each round, when it knows how many receipts were dragged, on loosening their guests.

The allowance was [later removed](../bugs/k1-chains.md), in favour of one search for a whole group.

## Left open

- [The docs](../../internal/judge/README.md#what-cannot-be-caught) list the cases in which a chain still does not count.
- A hub's counter runs ahead of neighbours that seldom hear from it, so under a drag and coarse bounds each of its receipts is searched for each pair. `draggedhubs` takes about 1.3 times as long as before.
  Searching inside the slab would spare the step around each search.
- A new rule over processes that exchange no direct messages reviews all their kept events that were dragged, and is late by as much.
