# Bounds missed when a running node's clock had just stopped

An independent test gave three nodes `--clock apart,freeze=...`, for 3, 12 and 40 ms at different times. That stops a node's clocks while it goes on answering.
Of 220,000 events, some then had bounds that put them in the wrong order, by up to 1.9 ms. None of 804 proofs was false, but the states were only about 2 ms apart at the closest.

One sender was cut off just as its node's clock stood still, and its bound on that clock was wrong for the whole 2.5 s. The likely cause is that a node takes a new name for its clock at the first probe that shows a loss.
That suits a pause, which is over by then. Here the clock goes on standing under the new name, while senders take it to run.

| 300 simulated stops of 10 to 40 ms | Runs with a wrong order | In ddd3f41 |
|---|---|---|
| The node runs on, and its replies take 15 ms | 283, by up to 10.8 ms | 292 |
| The node runs on, and senders are cut off meanwhile | 0 | 5 |
| The node pauses, and senders are cut off meanwhile | 0 | 0 |

`TestTheFirstMomentsOfANodesStoppedClockMisorderNoEvents` shows it. The older test beside it left out the first 40 ms of the stop.

## A fix that was dropped at first

Reading the code gave four causes. They were changed together, so the share of each is not known.

| Cause | Change |
|---|---|
| A probe that left at the reading at which a batch arrived confirms it. On a stopped clock it may have left first. | It must have left at a later reading, unless the stop is already known. |
| A second probe that shows a loss is taken for the rest of one pause, so the clock keeps a name under which it stood. | That probe renames the clock too. |
| Two nodes that first hear a new name at different moments of the stop disagree about its readings. | Probes get the new name only once the clock has advanced. |
| Nothing marks the end of a stop, and a probe from within it makes a reference usable again. | A probe that takes no time marks a stop. The node treats both its start and its end as waking from a pause. |

The simulation had stops of up to 140 ms, and trips between nodes of about 0, 0.6 and 3 ms. Senders were prompt, slow, cut off, resending, or all at the one node.

| Simulated runs | Before | With the change |
|---|---|---|
| 1,350 stops of a running node's clock | 390 with a wrong order, by up to 16.9 ms | None |
| 450 with no fault | None | None, with the same number of bounds and the same mean width |
| 450 pauses | None | None, with up to 1% fewer bounds |

So slow replies are not needed for the fault: with trips of 3 ms between nodes, prompt senders were misordered by up to 2.1 ms.

It was dropped for two reasons.

- **It misplaced events in wall time.** `TestANodeThatRunsOnWithAStoppedClockMisplacesNoFrame` failed: an event 18 ms before the end of the stop was placed 4.7 ms away, where 2.5 ms is allowed.
  That [can hide a violation](stopped-node-clock.md). It was not traced. The guess is that waking at the end of the stop clears `slip` while frames from within it are still arriving.
- **It did more than widen or withhold.** Runs with a stop had up to 11% more bounds than before, probably because other nodes take up a new name at once, where they shun a lagging one for 0.5 s.
  Those bounds were in order, but they need an argument of their own.

## What no monitor could know

This fault is not beyond knowing, since the other nodes' answers show it. Only a stop that [no probe shows](../../internal/judge/README.md#what-cannot-be-caught) is: that of a lone node, of all nodes together, or one that a quicker path makes up for.
A clock that crawls can be known too, but a test for a probe that takes no time would miss it. That was not simulated.

## The fix

The change above is now in, and the older test checks the order from the start of the stop.

- **The guess about the misplaced event was wrong.** Keeping `slip` past the end of the stop changed nothing. A trace showed that the frame had no bounds at all: its floors had the name of the stop, which the node had just dropped.
  For 0.5 s that name still serves a distrusted sender's frames, whose bounds use only the order of replies and arrivals.
- **A clock that crawls** was simulated too: 1,800 runs, at 0, 10, 50 and 90% of its rate. Five still had a wrong order, by up to 0.66 ms, because a peer took up a new name while the clock was still losing.
  A name is now told only once the clock keeps pace, which left none. See `TestTheLastMomentsOfANodesSlowClockMisorderNoEvents`.
- **The extra bounds** are on a name that is told only after the loss, so no node has a guess at it from before.
