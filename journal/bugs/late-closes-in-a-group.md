# Members that closed late together swamped their shards

`skewmon verify --seed 880303 --duration 5m --towers 330 --rate 10 --node-arg=--shards=3` found it, with all nodes and the load on four busy cores.
After its second `dead-member` fault, the other 6,599 members closed at once. Two minutes later no replica of any shard was up to date, and the judges were 26 to 79 s behind.
Each node took 2 to 3 GB, and one spent two thirds of its time collecting garbage. The run was stopped there, so it is not known when it would have recovered.

Lack of cores was the first guess. But two shards had each stored 1.1M `skew` verdicts for that group, whose members all read one clock.
A replay of the log showed why. A member's bounds had been under 1 ms wide, and those of its last frame reached 25 ms below zero.
That [looks like a freeze](close-on-slowed-path.md), and no later measurement can refute it, so its time since the heartbeat before is in doubt.
The doubt is right, but it is stored as about three spans for each of the member's pairs. A host that closes thousands of members is likely to be late with many.

The rule for late closes is in ddd3f41 too. On one shard, with another seed, no close had been doubted after three such faults.

## The fix

Every pair of such a member is skewed from its last good event to its end, whatever the partner does. So that is one more number in its guest, and its pairs stay [quiet](../decisions/groups-as-joins.md).
A reader works each pair's doubt out from the group's block, as it does the clear spans. Pairs that may match are raised as before.

That alone would move the square to the readers: the default stream, the page and the totals would each go through 21 million spans. So the member also gets one ordinary verdict,
which stands for all its pairs. A reader that gets it, and wants no clear spans, is spared the pairs'.

| Question | Chosen | Others, and why not |
|---|---|---|
| Is the doubt due? | Yes | To trust a last frame whose `Checked` follows the frame before: the clock may have frozen after that. To let the SDK close a few at a time: it helps only those that share a client, and not if the path is slow. |
| How does a reader of one partner learn of it? | From that pair's own span, out of the block | To send the member's verdict to every filter, as with lost time, would tell readers of other groups. |
| What is the verdict's name? | `RULE/via/*/SHARD`, with one process | Under `RULE`, two shards would share a predicate with no order between them, and reports would add their times. If only the home published it, doubt would be lost when the home stores pairs and another shard does not. |
| Which groups? | Those of over 256 guests | All with a join: it would change what readers of 20 members see, to save a few hundred verdicts. |
| Where does it end? | Four epsilon after the member | At the member's end: a pair with one that joins just after has a moment of doubt, which would not be covered. |

`TestADoubtThatIsSummedUpGivesEachPairTheSameVerdicts` compares both forms on random logs, with `for`, changes of rules and restores. All 600 agreed on the time in which both members were present.
One in ten had more doubt between a leaving and the other's return, since the earlier pair was still running then.

Three nodes and the load shared six cores of an overloaded host. 6,599 SDK members closed through a proxy that added 25 ms just then, and one stayed. Each figure is one run.

| | Before, one shard | Before, three | After, one | After, three |
|---|---|---|---|---|
| `skew` verdicts in the default stream | 1.1M in 20 s, and rising | 1.6M in 20 s, and rising | 6,599 | 13,198 |
| Pairs of the one that stayed, ended in doubt | 176 in 20 s | 257 in 20 s | All, in 0.4 s | All, in 1.3 s |
| A node's peak memory | 1.1 GB | 2.1 GB | 0.27 GB | 0.39 GB |

## What was not this

I expected the same fix to make `verify`'s `dead-member` hold P3 with 6,600 members on three shards. It still took 12 to 20 s, and a count at each place that doubts a guest showed no late close at all.
The cost was in joining.

| Cause | Fix | 300 members store |
|---|---|---|
| The first 16 members were loose until their next heartbeat. Meanwhile each got a predicate with all the rest: 67,000 a shard. | At 32 members they begin again as quiet guests. To do so at 17 cut more spans in small groups. To begin all groups quiet would change every small one. | 13,992 verdicts, and now under 1,200 |
| A member whose first event came over 5 s behind the others was paired with all, since older clocks were forgotten. Copies can be that late by the thousand. One shard made a million predicates, and stood still for over a minute. | Clocks are remembered for 10 minutes. Old envelopes were already joined, so that takes no memory. | 133,722, and now under 1,200 |
| A backtest reads member by member, so the group never had 16 present. It failed at the 2,001st. | Guests that have left count too. | |
| Each new member searched the time owed to all the pairs of those that were retired. By the fifth fault that took a third of applying. | Only those that an `all` rule owes time search. | |
| After a stall, last frames come over 2 s ahead of the others' heartbeats. The registry would not keep their intervals, so all their pairs were raised. | Such an interval stays among the open ones. In the ring it would keep all later ones from being dropped. | 9,169 for ten, and now under 1,200 |

With all of these, nine faults in a row held P3, and the slowest violation took 0.4 to 3.7 s. Before the last two, one run broke it at the sixth fault and another at the eighth.
The slow ones come with changes of leader: copying then starts again, and compares the last event of every name that is kept, also of those that have left.

`churn --network` was late closes, and then last frames that were far ahead. With 8,000 members it missed 11,250 verdicts at a p99 of 19 s, and now misses none at 1.8 s.
With 14,000 and 20,000 it still fell behind on those six cores, though no guest was doubted. Packets were 4 ms late, and 30,000 to 50,000 pairs were raised at a time.
On three shards, 4,000 members missed none, but 0.12% of the time was uncertain, which is over the bench's limit.

Under that load, the guests of those that had left were never dropped. There was always a new member whose first event was not ready, and it counted as unpublished since the beginning of time.

## What is left

Gaps, steps, errors and seals still cost each of a member's pairs, and so does the late close of a member that the rule lists. Those doubts can be going on, so `status` would have to show them and a clear span to end their alerts.
A step also clips the intervals around it, and a seal leaves a record for each pair, by which a return is judged late. A member that has left needs none of that.

## An independent test

6,599 SDK members closed 25 ms late on three nodes, and one stayed. That ran on three shards with no fault, twice more with a node killed 10 or 60 ms into the closes and restarted, and once so on one shard.

| Looked at | In all four runs |
|---|---|
| A reader of the one that stayed, on each node, with and without `clear` | It had the doubt of every member that had a span of its own: 6,599, and once 6,562. Every pair ended, in order and without holes. |
| Reports, unfiltered, by rule and on the one that stayed | Each had every such member. |
| A webhook, with `--alert-uncertain 1s` | `uncertain` episodes fired for the members. |
| Another rule | All 73 violations came, the latest after 0.2 s. |
| A node's peak memory | 0.42 GB at most |
