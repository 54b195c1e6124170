# Fixed: a dense burst under a count stopped its shard

It is what remains of [the burst at one reading](count-burst-stops-shard.md), and came with the new judge. Two unmeasured members of a count make their changes 100 ns apart, at the same readings.
With 40,000 each, unrelated senders saved nothing for the last 11.5 s of a 20 s run. With bc6d8532 they waited 0.2 s. The judge alone takes:

| Changes each | 100 | 200 | 400 | 800 |
|---|---|---|---|---|
| Seconds | 0.03 | 0.17 | 1.4 | 12.5 |

**Cause.** Each label is a candidate, and all the burst's earlier states are within its reach. Where several states begin at one label, `court.seek` first searches with no anchor.
No proof exists, so `antichain.Pairwise` tests every pair again for each candidate, which is cubic. A profile puts 83% there. `thinBursts` does not apply, since these states have a length.
Nothing bounds one visit of a count, as `pairs/arrears.go` does for a pair, so the whole shard waits. Sums and plain `all` rules share this search, and were not tried.

## The search

| Option | Outcome |
|---|---|
| Seek a proof from each anchor only | Not built: still quadratic, since each candidate lists all that is within reach |
| Leave out states that are too short for a proof | Not built: it says nothing where the bursts talk, or for a `possible` witness |
| Try only each member's newest 16 states | Linear, but wrong. Where a clock is 4 ms fast, the witness lies a hundred states back. |
| **Those 16, and then the states that pass against the anchor** | Chosen (`counts/burst.go`). Such states are consecutive, so two bisections find them. |

That is exact for two busy members. With three, of which two exclude each other by messages, every state of the third would have to refute the others' whole bursts again.
The first version took at most 128 more of each, and then called its moment `uncertain`. That was wrong: running out of budget may make a verdict late, never uncertain.
So the search now takes them all, links two members' states in one merge, and needs a flow for each pair of members where it needed one for each link. Such a candidate is about linear in the burst, and the visit ends after it.
Anchors that share a label come as one candidate for each 16, so that a visit can end between them.

## The visit

A better search does not bound a step. So a timeline now yields between two findings, once its run has spent 10 ms of counted work. It keeps the rest in the queue that it already had for waits, which is in the checkpoint.
The kernel opens no window until that is empty. This serves pairs, counts, `for` and late candidates alike, and walks and tips are counted.

Nine forms of rule were then played six kinds of burst. That found five more stalls, of which none was in the search:

| Stall | Changes each | Longest step | Cure | After |
|---|---|---|---|---|
| A pair's spells that all begin at one label | 4,000 | 9.5 s | The owner's spells take turns, and the line stays at that label | 0.1 s at 10,000 |
| The index of `over: pairs` listed each match of two bursts | 10,000 | 10 to 22 s | Spans are widened to a grid of 16 µs, so that they merge | 0.15 s |
| `for` compared each two tips for each new one | 2,000 | 1.4 s | Only those of its own stretch | 0.03 s at 10,000 |
| `for` went over all its published stretches for each one that it published | 10,000 | 23 s | Drop them at once | 0.09 s |
| A walk read each event of a burst that had no stamps | 10,000 | 3 s | Pass a run by its oldest event, and prove only from the newest anchors | 0.003 s |

The count of the first table now takes 0.25 s for 10,000 changes each, in steps of up to 0.08 s. These are single runs on a busy machine.
A pair's bursts still make as many violations as their product, and stretches under `for` cost as their square. Only that rule is late then.

## Wrong guesses

- Merging an index's spans if they are *near* would have been simpler than a grid. But that depends on the order of insertion, which a restore changes, and replicas would be charged different work.
- With every run made to yield after one finding, and every label searched in turns, the suites found four faults in the first version. A waiting candidate could use up the allowance, so that late ones never moved.
  Each visit added an absence to the queue. A window that was cut just at a trace's end ended its stretches. And a frontier called a label decided once it had one violation, though others waited there.
  With one active state in place of 16, they found none.

The tests are `TestABurstOfCloseReadingsCostsInProportion`, `TestAWitnessIsFoundAndProvenDeepInABurst` and `TestNoStepOfABurstIsLongAndNoneIsLostBetweenSteps`.
