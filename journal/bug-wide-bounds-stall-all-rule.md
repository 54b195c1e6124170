# Open: a large `all` rule stalls its node when most bounds are wide

**Found** while mending [a silent member's return](counts-on-the-new-judge.md#a-silent-member-of-a-plain-all-rule). With 100 towers on overloaded cores, the node fell 10 s behind.

**Cause.** The cut rules time out by the narrower clocks. When most are wide it rules out nothing, and every start is searched. The delay widens the bounds further.

Trials and hits for each event, where each member changes every 2 ms and holds a third of the time:

| Bounds, each way | 25 members | 100 members |
|---|---|---|
| 50 µs | 0 | 0 |
| 20 ms | 16 | 9 |
| 200 ms | 60 | 30 |

**Test.** `TestWideBoundsCostAnAllRuleLittleMoreThanNarrowOnes` counts that work, and not the delay. A first story, in which the members took turns and were each on a twentieth of the time, cost only 2 trials an event. No fix was tried.
