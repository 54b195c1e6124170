# The cluster's time never falls

**Problem.** The cluster's time was the median of three wall clocks, and dated measured events. When those were set back, the judge had to notice, move labels,
memberships and the dates of rules, and begin again. That took about 1,100 lines over [a dozen rounds of fixes](bug-cluster-time-goes-back.md), and seven tests still failed.
One showed a false `proven`: after a restart on clocks that were all set back, no event shows the fall at all. So the judge could never be made whole.

**Choice.** Do what a time daemon does: wait, then step forwards or slew back. The first trial of this was dropped because a fault of 3 s would stay for ever.
A minute's wait answers that, and the slew undoes a lasting fault in 12 times its size.

## How the nodes agree on it

| Option | Outcome |
|---|---|
| Each vote is the median less a twelfth of the last 10 ms | The first sketch. Votes are stale by a probe, so the time moves in stairs of 0.8 ms that differ between nodes. It ran only before the slew began. |
| Every node keeps the highest time that it has heard | Not built. One steady clock that leaps or runs fast would push the whole cluster on for good. |
| **The median of floors** | Each reference publishes a line: the time as it last had it, losing a twelfth. A line does not go stale, so nodes agree as well as their probes do, also with one dead. One bad node is outvoted. A node that starts has no floor, and takes the others'. |

Floors under 1 ms above the wall clocks are ignored, so in normal running the time is what it was.

**Restarts.** Each tick saves the time, and a replica hands it to the clock once it has caught up. Until then the node dates nothing. The newest tick counts, not the highest, so a leader's bad reading heals.
Labels may be later than the last tick, so a time that fell goes on from up to 1 s past it. A fixed margin would put every quick restart ahead of the wall clocks, so it is no more than the fall.
The third release saved no time. There it is the newest label of any process, or its arrival if that is unmeasured. Arrivals alone would not do: a node that has heard one fast peer stamps them with that peer's time.

## What the slew broke

**Frames that wait.** A frame was dated by the time at its arrival. In a slew, one that waited 10 s would be dated 0.8 s from its neighbours' prompt ones.
Widening its bounds by that much is safe, but makes every backlog coarse. So the node remembers its slews, and dates the frame by the time as it then ran (`refclock/slews.go`).
A first version knew only of its own slew. The same fault comes from a time daemon, or a steady clock that is 4% fast, so it now watches how the time moves.

**Long frames.** A frame has one date, so its bounds widen by a twelfth of its span. The oracle found that an HTTP sender which posts every 80 ms was then mostly `uncertain`, so nodes cut its runs to 6 ms in a slew.
The SDK's frames cannot be cut, and a backlog's may span the whole outage. That time is `uncertain`. So is a violation in 5 of 800 of the oracle's days with bad nodes, all in a slew, and mostly on slow paths. None is `clear`.

**Mixed predicates.** Under fast nodes, measured labels are later than unmeasured ones, and a predicate with both waited for the difference. Moving the unmeasured labels [had failed before](bug-cluster-time-goes-back.md#still-open).
Such a predicate is uncertain whatever its events say, so `detect/apart.go` publishes that without waiting. An `all` rule over a pattern had also reported its unmeasured members as the whole group.

**A kept place.** A clock that restarts unmeasured keeps its last correction. As the time slews back, its labels pass their arrival, which counted as a leap and never ended. Only steps had been tested.

**Kept** from the old code are the fall of labels when such a place is left, and dating verdicts 1 ns apart, for a predicate that the third release left ahead.
Raising the time to those at the upgrade would have needed neither, but would make a past mistake of years permanent.

## Results

`experiments/setback` runs three real nodes, with 40 true violations of each rule. One member of a pair is cut off for 10 s. Violations reported, in one run each, by the third release and now:

| The nodes' clocks | `all` rule | Pair with the cut-off member | Mixed pair |
|---|---|---|---|
| Go back 9 s, and become wrong | 30, 40 | 22, 40 | 14, 40 |
| Go back 9 s, and become right | 30, 40 | 20, 40 | 26, 0: `uncertain` |
| Go back 1 h, and become right (now only) | 40 | 40 | `uncertain` |
| The time slews throughout (now only) | 40 | 18, and the outage is `uncertain` | `uncertain` |

With all clocks set back and a restart, the false `proven` is gone.

## Cost

Nodes that were fast for over a minute, or that started so, leave the time fast for 12 times as long, and mixed predicates are `uncertain` meanwhile. Nothing sets it back by hand.
A virtual machine that is paused with all its nodes is not seen to sleep, so the time is slow for a minute after its clock is set.
