# Fixed: a large `all` rule stalled its node when most bounds are wide

**Found** while mending [a silent member's return](../decisions/counts-on-the-new-judge.md#a-silent-member-of-a-plain-all-rule). With 100 towers on overloaded cores, the node fell 10 s behind.

**Cause.** The cut rules time out by the narrower clocks. When most are wide it rules out nothing, and every start is searched. The delay widens the bounds further.

Trials and hits for each event, where each member changes every 2 ms and holds a third of the time:

| Bounds, each way | 25 members | 100 members |
|---|---|---|
| 50 µs | 0 | 0 |
| 20 ms | 16 | 9 |
| 200 ms | 60 | 30 |

A first story, in which the members took turns and were each on a twentieth of the time, cost only 2 trials an event.

It was also why `bench --profile paused` had a p99 of 4.4 s, against 25 ms for bc6d8532: the return delays some frames, their bounds widen, the search delays more.

## The cure

The cut went by one reach for the whole group, and by direct messages only. Where it rested, each of 100,000 starts a second had a search of 100 µs, and nearly all failed for the same reason.
Two recorded logs of that profile were replayed on one core. The first has 100 towers on cores that just suffice, and the second 80 on cores that do not, so that 14,000 `possible` violations are real.

| Change, each on top of the last | First log: the two seconds after the return | Second log: the rule's time |
|---|---|---|
| Before, with the reach already cut to epsilon for clocks that are not in doubt | 2.23 s | |
| A cut that rests must pass the real tests, as in Garg and Waldecker's search. What fails is dropped for good. | 0.57 s | |
| The scout does so too | 0.53 s | 14.9 s for under half of it |
| A start that the cut refuses lists no items. One that it admits is searched from the cut, and with no sort. | | 8.7 s for all |

That leaves clocks in doubt, for which every start is a true near miss. A group of over 64 now calls all the time `uncertain` for which its cut rests on one,
and searches that time only by a second cut, with the reach of test 2. The price is that such time is one span, where it was a nanosecond at each start with `clear` between.

**Not built.** Counting failed searches towards a storm would fold the second log's violations, and bound its cost. But folds would then depend on the batches. It still costs 3.4 µs an event, most of it in following messages from each start.

The tests are `TestWideBoundsCostAnAllRuleLittleMoreThanNarrowOnes` and `TestALargeGroupInDoubtHasItsViolationAndNoClearNearMiss`.
