# Clock faults that no monitor can tell from good clocks

In each case below, two different worlds leave the same events, arrivals and probes. A rule that caught the fault would therefore
misjudge its twin, so the judge takes one side and the case is a limit. [docs/clocks.md](../../internal/judge/README.md#what-cannot-be-caught) sums them up.
This file has the exact conditions, and the twin of each. [What is known about a clock](../decisions/clock-doubt.md) has the options that were tried,
and [smaller limits](../decisions/clock-doubt.md#left-open).

## Faults that pass

| Case | Effect | Why no monitor could know |
|---|---|---|
| A node pauses just as its path to another becomes quicker than it has lately been | Bounds miss as much of the pause as the path gained, which is at most its earlier trip one way. States that were that close can be `proven`. | Its probes arrive when those of a running node would. |
| All the nodes that answer promptly pause together, as the only one does | States that were closer than the pause can be `proven`. A sender that ran on shows a pause of over its round trip. A node is not waited for once it is 30 ms behind, or if its round trip is over 10 ms. | No clock that ran on has been compared with theirs. |
| A clock breaks `max_drift` by less than the width of the bounds | A bound is wrong by less than that width, typically under 100 µs on one machine, so states that were that close can be `proven`. Any more is caught by the first probe that is not delayed by as much. | The traffic is then exactly that of a slightly slower network. Any bound tighter than a round trip rests on a rate, and `max_drift` declares it. |
| The path between nodes stays steadily slower one way than the other, for longer than half a minute | The cluster's wall time is out by up to half the difference, and differs between nodes. Bounds still hold, but past epsilon good clocks can be called skewed, and a violation can be missed. | No probe can tell a slow direction from a wrong clock. |
| A steady clock is slow during an outage, or is fast and its process has yet to hear a node | The measurement that is carried back is out by what it lost or gained. It proves nothing, but a good clock may be doubted, or a bad one judged on the declaration. | Its events are those of a right steady clock, under a wall clock that was slewed. |
| A clock is bad during an outage, but good in the measurements on both sides, and is neither stepped nor slewed | Its events are judged on the declaration, so a violation may be missed. | Nothing measured it. |
| A clock is wrong by less than its bounds are wide, and no step or message shows it | It is judged on the declaration. Proofs by bounds still hold, but a violation may be missed. | No probe can tell that from lopsided delay. The same goes for a path that changes by just the size of a step, and for a short freeze whose next reply is delayed by as much. |
| On a path that has slowed, one direction gradually gains just what the other loses | What finer measurements showed of the clock moves by as much. Proofs by bounds still hold, but a violation may be missed, or a good clock doubted. | A clock that stays 8 ms fast while its frames become 8 ms slower and its replies 8 ms quicker has the bounds of one that drifts right, within `max_drift`, on a steady path. |
| The nodes' clocks drift by over epsilon, while a sender's path has slowed and jitters | Its good clock is doubted until the path recovers. | Right nodes, a partner that drifts, and a path whose directions trade delay leave the same events. |
| All of a predicate's clocks are unmeasured, and slow by over an hour, or by over 1 s in their first files | They are judged on the declaration, so a proof may be false. `status` names them. | Their frames are exactly those of a history that is replayed at its own pace. |
| A clock that nothing measures falls behind gradually, and does not report it | It is judged on the declaration until a message shows it. | Its frames are exactly those of a path that grows slower. [Have it measured](../../docs/http.md#having-the-clock-measured). |
| A clock that nothing measures is over 1 s ahead, and its frames take as long. A far clock has dragged the HLCs, and a chain from it takes over 1 s. | Time that is published before a receipt which shows the lead is saved, with the relays before it, may be `clear`. That receipt waits an hour for a relay that is not running, and for 65,536 of those in a shard. | Until then nothing shows how far back to search, and a search with no limit would stall the rule. |
| A clock that nothing measures is under 1 s ahead, does not report it, and its frames take as long. Or its partner's frames are at least half as far ahead. | It is judged on the declaration until a message shows it. Proofs allow for what arrivals do show. | Its frames are exactly those of a good clock on a quicker path, or of two good clocks at a cluster whose time is slow. |
| A clock that nothing measures steps, and its delay changes by as much: gradually beforehand, by under epsilon at a time, or at the very moment of an unreported step. Or it is ahead, and its frames are later by just as much, steadily for about 1 s. | It is excused, until a frame shows it again. | Its frames are exactly those of a clock whose steps undo drift, or that was set right. To doubt those too would leave every sender in doubt for good once a slow cluster had been set right. |
| The same clock's path changes while its jitter is as large as epsilon | A step of a few epsilons may be excused, or a good clock kept in doubt. | Arrivals give only the sum of error and delay. The quickest frames part the two, and no better than they vary. |
| A clock that nothing measures goes back during a restart, by less than the restart takes, or in a trace with no `arrived` | It is judged on the declaration until a message shows it. | Its frames are exactly those of a slower path, or of two incarnations that overlap. |
| A clock is out, and says so in its `offset`. Most nodes are as far out the other way, and its partner is measured but gives no offset. | The pair passes for agreeing, so a violation may be missed. None is falsely proven. | Right nodes, a partner that is as far out, and another delay on the first one's path leave the same events. |
| An `offset` is false, and nothing has contradicted it yet, or [a later measurement that is as narrow, or has moved, allows it](../../docs/clocks.md#doubt) | Proofs and refutations that rest on it may be wrong. | It is the only evidence. The message that contradicts it may reach any process, and be saved at any later time. |
| A step back or a message has shown skew, and a clock then gives its first `offset`. That one, or its partner's, is false. | The doubt can end, and proofs may be wrong. | A clock that was out and has been set right sends the same, under wrong nodes or on another path. |
| A clock that nothing measures steps far forward, to over 1 s past the cluster's time | Its verdicts are as late as before the step, until the nodes are set right. | A right clock with that much backlog and a false step sends the same. |
| A relay's events are not saved, and its message did not raise the receiver's HLC, or raised it by over twice what bounds allow between two clocks | A chain through it counts only once they are saved. | A relay that passed on nothing leaves the same events. |

## Good clocks that are doubted

In these cases a good clock and a bad one leave the same events and arrivals, so no monitor could tell them apart. They stay `uncertain` until the sender
[is measured](../../docs/http.md#having-the-clock-measured) or gives an `offset`.
In the second case offsets cannot end the doubt, since the bad clock may claim the same.

| The good clock | The bad one |
|---|---|
| A restart overlaps by 20 ms, and frames take 30 ms longer from then on | It went back 30 ms during the restart. If the path slowed earlier, it recovered at the restart. |
| It is 50 ms ahead of a cluster whose time is slow, and its partner's frames have taken over 30 ms for a second | It is 50 ms ahead of its partner, whose frames are prompt. |
| It freezes for 100 ms, and is stepped right | It steps 100 ms ahead while its frames become that much slower. |
| It steps ahead and is slewed back. Or it gets ahead in any way, and returns on a slower path. | It stays ahead behind a growing backlog. |
| One reading is 30 ms old, just as frames become 20 ms slower | It went back by 20 ms, and one frame was late. |
| All nodes' clocks freeze for 2 s. The doubt ends 1 s after they are set right. | Every sender's clock raced 2 s ahead while the node was stalled. |
| It was last measured behind, is set right unreported, and its frames take 10 ms | It is still 10 ms behind, and its frames are prompt. |
| It was last measured up to 1 s ahead, and is set right unreported | It is still ahead, and its frames have become that much later. |
| It goes back 20 ms and returns unreported, on a path that always takes over 10 ms | It stays partly behind, and its path has become quicker. |

A frame held up for a few milliseconds can still leave a moment `uncertain` on good clocks. That takes a matching pair which fails the
epsilon test by less than the frame's range, while the pair's range is no wider than epsilon. The span is 1 ns long.

## While the cluster's time is wrong

Nodes whose clocks are all wrong alike cannot know it. Measured processes are judged against each other all the same. These are not, since the same events fit right nodes and a wrong sender:

| While the cluster's time is wrong | Verdict |
|---|---|
| A measured process with an unmeasured one | `uncertain` |
| Unmeasured processes, if that time is over 1 s slow | [`uncertain`](../../docs/clocks.md#doubt) |
| An unmeasured clock that steps back during a slew, unless it reports a step that only undoes drift | `uncertain` at least until the slew ends |
| A process that was measured or gave an `offset`, and restarts unmeasured | `uncertain` during a slew |
| An `all` rule, after an unmeasured member with a wide `offset` closes under fast nodes | `uncertain` for as long as they are ahead, up to the offset's reach. So are its pairs, unless it restarts with a narrow `offset`. |
| A coarsely measured clock that began wrong, and was stepped far out and then right | Can stay `uncertain` |

## False proofs that a random search found

A tester's search through 2,000 stories of two bad clocks gave false proofs in four. Each rests on epsilon, and has a clock whose lead is hidden. Two are [a bug](slow-answer-restores-proofs.md), and these two are cases above.

| The story | Its twin, in which the states met |
|---|---|
| An unmeasured clock begins 300 ms fast, and its frames take 420 ms. It reports a step back only after the verdict. | It is right, and its frames take 120 ms. |
| One is 15 ms fast, and its frames take 20 ms. Its first early message comes 3 s after the verdict. | It is right, and its frames take 5 ms. |

**Second opinion.** Both twins hold up to the verdict. Arrivals only limit how slow a clock can be, and until then nothing contradicts epsilon.
To say `possible` here would mean saying it of every overlap between unmeasured clocks, and the declaration would prove nothing.
