# Asking about relays

## The problem

To refute or prove a candidate, a walk goes back over received stamps, and may lead to any process. A shard used to copy each such relay for a lease.
It so saved 1.7 events for each one sent with sparse messages, 2.7 with dense ones and 4 with hubs, though a walk needs only a few events of each.
[The old judge could ask instead](questions.md), but a pair waited for one answer at a time, and went back to copying when it was late.

## The design

1. A walk that lacks an event becomes a `Question`, which holds all that a walk reads of the old event. Any judge can take a *leg* of it with the same `Walker`, so there is no second search to keep in step.
2. The step that raises it hands the leader the stamps at which it stopped. The leader has one call under way to each shard, with all the legs that have gathered, and follows stamps from home to home outside the log.
3. Only the answer is committed, at most one entry in 4 ms. The judge keeps answers by their question's content, for a second or while an earlier candidate waits. A later judge that rehearses the log can then use them or not.
4. **A pair tries up to 256 candidates behind one that waits,** so that their questions are under way together. It still publishes in order.
5. What a step raises is only a hint. A candidate keeps its question, and a review every 50 ms finds those that a new leader, a split or a full desk has missed.
6. After 0.5 s the leader commits which event is awaited. The doubt then names the relay that is silent, and not the healthy one through which the walk left. Reviews ask only one question for each awaited process, until that gets further.

Nothing falls back to copying. At most 4,096 searches are open, and a pair whose answer is over 5 s late is `uncertain`, with a late verdict to follow.

A rule over all makes one walk from all its starts. Its question has no first event, and its answer lists how far each process was reached.
A full stamp is checked against the event that it names at that event's home, so a false one still gives `uncertain`.

| Not built | Why |
|---|---|
| Numbering the questions | Workers raise them side by side, and another release's judge would number them differently. |
| Committing each leg's stamps, so that the judge walks on itself | A commit for each border that the walk crosses. With dense messages a question has 3.7 legs. |
| Building the question only where there are other shards | A first split would find candidates that wait and have none. |
| Following, across shards, the 512 events that a walk looks past its dates | It waits for nothing there, and each leg looks that far in its own shard. |

## Is it exact?

`TestAskingOtherJudgesGivesTheVerdictsOfOneThatHasEverything` splits talking processes over three judges, and compares every verdict of pairs, stretches and an `all` rule with those of one judge. 300 seeds agree.
In 2 of the first 100 a count cited other members for the same time, since it takes the first witness that needs no wait. The test compares only its spans.
`TestShardCountDoesNotChangeTheViolations` passed 40 seeds on 1, 3 and 16 real shards. No benchmark run had a wrong verdict.

The first version forgot answers only at an expiry, so a shard that expired nothing would have kept them all. The test of that caught it.

## Both ways

One machine of 32 cores, with `--network --spread 3ms --per-connection 50` and nodes of three cores. Three runs of 6 s each, in turn. The two loads ran side by side, which slows both.

| Load | | Saved for each sent | p99 ms | Cores of three nodes | MB a node |
|---|---|---|---|---|---|
| `tidewell`, 1.2M/s on 3 shards | Copying | 2.7 | Over 10,000; **185**; over 10,000 | 7.4 to 8.5 | 1,200 to 2,270 |
| | Asking | 1.19 | 492, 349, 359 | 6.4 to 7.1 | 520 |
| `uneven`, with hubs, 0.6M/s on 6 shards | Copying | | 9,568 or more, three times | 8.3 to 8.7 | 1,970 to 2,290 |
| | Asking | 1.34 | 189, 160, 194 | 5.9 to 6.8 | 780 to 810 |
| `scale`, 4.8M/s on nine nodes of two cores | Both | | Over 10,000, three times each | | |

Those counts include heartbeats. Between machines they do not. Nine nodes of eight cores, one run each unless said:

| Load | | Saved for each sent | p50, p99 ms |
|---|---|---|---|
| `scale`, 7.2M/s on 9 shards | Copying | 1.66 | 2,554, 12,804 |
| | Asking | 1.12 | 71, 180 |
| `scale`, 9.6M/s on 12 | Asking | 1.13 | 95, 237 |
| `uneven`, 1M/s on 6 | Copying | 4.1 | Over 3 s behind when the run was cut off |
| | Asking | 1.19 | 103, 534 |
| `tidewell` from one machine, 1.2M/s on 3, two runs in turn | Copying | 2.8 | 45, 159; 46, 263 |
| | Asking | 1.18 | 26, 55; 32, 194 |
| `tidewell` from five machines, 1.2M/s on 3 | Copying | | 7,266, 12,132; 11,960 violations over 10 s late |
| | Asking | | 7,041, 14,787; 72,662 over 10 s late |
| | One shard | | 1,485, 3,437 |
| The same at 2.4M/s on 6 | Both | | Over 10,000 |

So asking stays, and [copying](../../experiments/copying-relays) is an experiment. **It has a price:** an answer takes a search and a commit, and where both ways fall behind, asking falls further.
With dense messages on one busy machine, a search took 1.5 ms at the median and 45 at p99, and the commit 14. Only 2% of answers were yes, and 62% of the questions sought a proof.

### The load that neither holds

With the towers on five machines, a shard asked up to 10,000 questions a second, of 4 to 10 legs each, and hardly any answer was yes. We infer that pairs which span two machines hear of each other late, so that their walks go back for milliseconds through everyone.
We took that for the old fault of asking, and made four changes before we ran the controls, which fell behind too. They stay, since each removes work, but none was timed alone.

| Seen in profiles | Change | Afterwards |
|---|---|---|
| 11% of a node's CPU hashed the question of each waiting candidate, at every step. | A short key | 3 to 4% |
| Legs took 13%, on one core and under the shard's lock. | They run on the judge's workers. | 4%, with the next two |
| A leg that came back to the asker went over the same events again. | The walk tells the leader what it has covered. | |
| A candidate walked again as each of its own relays came, and once more for its answer. | It waits only for the answer, and looks that up first. | |

## During an upgrade

A shard on the fifth release's judge still copies its relays from one on the new judge, but cannot take a leg. Six nodes and two shards were upgraded one by one under load, with the shards on different judges for 15 s.
No event was refused and no verdict missed or wrong. Five candidates of 1,525 alarms waited 5 s and were `uncertain`, and two of those came as late violations.

## A miss that only a fault showed

`recovery --faults relay` on three shards left a true violation with no verdict, in two runs of three. A walk had left the shard and come back to a silent relay of its own, which the first answer named.
When that relay's events came, the walk again lacked the foreign one. The old answer named another event than that, so it counted as news, and the need as lost for good.
A need now remembers what its answer had said. The property test had no answers that await anything, and has a story beside it now.
