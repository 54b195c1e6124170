# The cluster's time never falls

**Problem.** The cluster's time was the median of three wall clocks, and dated measured events. When those were set back, the judge had to notice, move labels,
memberships and the dates of rules, and begin again. That took about 1,100 lines over [a dozen rounds of fixes](../bugs/cluster-time-goes-back.md), and seven tests still failed.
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

**Mixed predicates.** Under fast nodes, measured labels are later than unmeasured ones, and a predicate with both waited for the difference. Moving the unmeasured labels [had failed before](../bugs/cluster-time-goes-back.md#still-open).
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

## An independent test

**Real nodes.** Three nodes with four shards slewed from an hour fast. Each kind of rule had 160 true violations, and as many handoffs with a gap of 20 ms. No run reported a handoff, or a verdict out of order.

| In the slew | Measured pair | `all` rule | Unmeasured pair |
|---|---|---|---|
| Each node is killed in turn; or one is wiped, and starts 5 h slow | 160 | 160 | 160 |
| Two are killed for 2 s, twice | 153 | 125 | 160 |
| All are killed for 2 s | 140 | 140 | 160 |
| One member is cut off for 10 s | 72 | | |
| The nodes were ten years fast | 160 | 160 | 160 |
| An upgrade from the third release, with its SDK's senders running or closed | 160 | 160 | 160 |

The rest was `uncertain`, as were mixed pairs. On right clocks the outage and the cut lose none.
At 60,000 changes a second nothing was missed, wrong or uncertain, and p99 was 63 ms with the slew and without. Bounds were 529 µs wide for 64, so 44% of true violations were proven, for 56%.

**The slew misled the judge.** The oracle's 5 days of 800 had `uncertain` verdicts, but few of its days slew. When all did, it found wrong answers.
What is known of a clock is kept against label time, and a drift of 1,000 ppm was the most that anything allowed for. In a slew, a place that is 100 ms old is out by 8 ms.
That passed for skew, cancelled real skew, or explained an early message. The judge now follows the slew, by the change of `wall` (`track/slew.go`).

| Of 600 days that slew | Before | After | At 500 ppm |
|---|---|---|---|
| Good measured clocks: days with a violation in a `clear` span | 16 | 0 | 0 |
| The same: days with one that is not reported | 199 | 19, all `uncertain` | 0 |
| The same: violations of the `all` rule, of about 117,000 | 33,625 | 29,335 | 117,414 |
| Bad measured clocks: days with a wrong verdict | 25 | 0 | 0 |
| Bad clocks of any kind: the same | 12 | 6, and [now 0](../bugs/step-in-a-slew.md) | 0 |

Seed 137 stayed `uncertain` on a path of 80 ms. Its sender restarted, and carried bounds name no reference, so its place missed 11 ms of the slew. It now follows those too.
Seed 311, and seeds 390 of `clocks` and 311 of `foul`, were [the oracle's mistakes](oracle-weather.md#days-with-wrong-nodes).

The first try followed any fall of `wall`. Noise would have pushed a clock's usual place one way, so it takes moves either way, at about a twelfth only.
The oracle itself compared one sender's arrival with another's older bounds, and so saw evidence that the slew had made. It now allows for that.
A second reading checked this against the true skew, in 77,231 comparisons: the old form claimed more than the truth in 5,979, and the new in 157. Those were by under 2 ms, but for a day whose two freezes overlap.
It had left the slew out where the bounds were the newer, which gave away over 1 ms in a fifth of them. It now counts either way.

**Under fast nodes,** a mixed pair's doubt was published twice when its unmeasured member closed and returned, on 36 of 600 days. The next pair now begins where that doubt ended.
So does one whose member closed before the pair began, which had repeated 1 ns. The stalls and the proof under skew that were left are [traced](oracle-weather.md#days-with-wrong-nodes).

**A step of years** is no longer followed by a running node. The limit is 30 days, since a virtual machine that is paused for a weekend must catch up by itself.
A start on such a clock looks like a long outage, and is still followed. Setting the time back by hand would bring back all that this design deleted.

### A slower slew

An `all` rule compares its members' places against label time, so in a slew it is `uncertain` wherever one's frames are about 50 ms apart. With two Python senders on a real node, 156 such spans cut 20 violations into 50. A backlog is `uncertain` since a long frame has one date and its carried measurement is on another reference.
Neither must be. At 500 ppm, which is `adjtime`'s rate, the oracle finds no harm, and the judge takes it for drift.

It was not built. An hour would take 83 days to undo, with mixed predicates uncertain throughout. And floors could not simply be given that rate: a steady clock that is 4% fast
would carry them away, and they would lose only 5 µs between probes, which is less than a probe's error.
