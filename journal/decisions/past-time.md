# Catching up costs what happened

## The problem

Two trials of a `pairs` group, as a user would make them, showed a cost of pairs times seconds.

| Trial | What happened |
|---|---|
| One of 10,000 members dies, and is sealed or retired after 10 minutes | 6.0M `gap` verdicts. A process in no rule waited 22 s for its `Flush`. |
| `check` on 1,000 members that each set their own key once a second, for 2 minutes | 59M clear spans, 28 to 40 s and 1.7 GB, though no pair ever matches |

They looked like one fault, and were five.

| Cause | Change |
|---|---|
| A span ended after each second of event time, however old | It does so only within 2 s of how far the predicate's processes have come. An older span grows until its status or basis changes, the predicate has caught up, or the patrol comes by. |
| A pair stepped through every event of the live side, though the other's state was unknown | It leaps to a second before the gap's end, and recalls disputes and bad clocks as a pair that begins late does. |
| A seal raised all the member's pairs at once, and each searched its partner's history by halves | The member takes its turn as for any other doubt. An old place is reckoned from the rate of events, and is paid for. |
| A return compared each late predicate with all the others, and searched both histories while its frame was saved | They are filed by pair, and each finds its place in its first turn. |
| The registry keeps about 2 s of intervals. A member whose frames spanned more was far ahead of the rest, and so in doubt. In a file or a backlog that is every member in turn. | Such members are deferred, and merged in the order of time. |

## What each change gains

One node and its load shared three cores of a busy machine, and each figure is one run. A process in no rule loops on `Set` and `Flush`.

The first trial again, in real time, with a pattern's 10,000 SDK members and ten minutes of silence:

| Build | `gap` verdicts | `retire` answered after | Slowest `Flush` | Peak memory |
|---|---|---|---|---|
| Third release | 6.0M | 503 after 5 s | 21.1 s | 1.4 GB |
| All changes | 20,850 | 4 ms | 26 ms | 560 MB |

To try more builds, and an hour, the history was sent afterwards. 10,000 listed members sent ten minutes of heartbeats, 2 s apart, and one that had stopped at the start was retired. CPU is the node's over the next 8 s, of which about 2.5 s is its idle load.

| Build | `gap` verdicts | `retire` answered after | Slowest `Flush` | CPU |
|---|---|---|---|---|
| Third release | 2.9M | 503 after 3.9 s | 5.1 s | 17.9 s |
| All changes | 9,999 | 3 ms | 25 ms | 3.0 s |
| Less the long spans | 49,895 | 4 ms | 9 ms | 2.4 s |
| Less the leap | 9,999 | 47 ms | 26 ms | 12.1 s |
| Less taking turns | 14,001 | 195 ms | 8 ms | 2.2 s |
| Less reckoning the place | 10,001 | 22 ms | 34 ms | 4.6 s |
| All changes, after an hour | 9,999 | 6 ms | 22 ms | 3.5 s in 10 s |

The leap alone makes one span of most of the gap, so the long spans matter for backlogs. A `Flush` does not wait for a judge that is under 1.5 s behind, so short stalls show only in `retire`.

| The retired member returns with its backlog | Slowest `Flush` |
|---|---|
| 5 minutes of it, with late predicates started as before | 2.7 s |
| The same, with each finding its place in its turn | 104 ms |
| An hour of it, with chunks read back unpaid | 21.5 s |
| 20 minutes of it, with each 8 s of the distant past paid for | 23 ms |

| `check`, 120 events a member | Third release | Long spans alone | With the merge |
|---|---|---|---|
| 1,000 members | 30 s, 1.7 GB | 5.5 s, 710 MB | 0.3 to 0.5 s, 120 MB |
| 2,000 | Stopped after 120 s | | 0.95 s, 220 MB |
| 10,000 | | | 4.7 s, 750 MB |

Sending 50 minutes of such history for 2,000 members, one silent, failed as overloaded after 108 s and 100M clear spans. It now takes 22 s, and makes 470,000.

## Options

| Question | Chosen | Others, and why not |
|---|---|---|
| What is the present? | The newest label of the predicate's slowest running process | The cluster's time: a file has none, and a slow clock would never be in it. The end of a turn: a queued pair's turns are shorter than a second, and every live span would run just over one. |
| When does a long span end? | When the predicate has caught up | I first ended it a second before the present, and went on by seconds. That gave five gaps a pair, where one to three do. |
| What does a leap call its time? | `gap`, or `skew` if both its ends are | To find the partner's own skew in between would read all its events. The time is uncertain either way. |
| How do backlogs meet in the registry? | A merge, 167 ms of each member at a time | Not built: keeping more intervals. A look goes back through all that were filed later, and one from a clock that has leapt would spoil its whole chain. Not built: cutting `check`'s frames by time, which does nothing for a node. |
| Does a backlog wait for the others'? | Up to 3 s, for members that stopped at about the time it begins | With no wait, the first sixteenth to return after an outage moves the front, and the rest are in doubt. The price is that one member which dies then delays the others' backlogs once. |
| Who counts towards the front? | A sixteenth of the members that are live | It was a sixteenth of all, so with most of a group dead every live member was far ahead. |

## What went wrong

- **The front crept.** I first deferred only a member that was 2 s past the front. Short frames took the first few that far, which moved the front, which let the next go further. 4,600 of 4,950 pairs were raised.
  A member is now also deferred when its own events cover 2 s within one round.
- **Each backlog had its own deadline.** The first to run out was read to its end, and left the others behind: 4,806 pairs. Now all go on together.
- **Heartbeats were deferred too,** lest they move the front. While a history was sent they waited 3 s for a dead member, and were then read back from disk: a stall of 1.1 s, where the third release had 35 ms. They are read at once again.
- **Work was counted in events,** but a slow process's chunk holds a few, and costs as much to read as hundreds. I saw no stall from that until I tried an hour.
- **A step never ended.** A rule that is dropped keeps its guests while it has pairs, but only the rules in force were merged.
- **A stale front deferred healthy members** every 2 s, which cost their spans a round. Each round now finds the front.
- **`check` did not see that a file was in the order of its processes,** since each process was one frame, and all began together. It now goes by where frames end. The first block was never sorted either, so
  3,000 such members failed with "no room for another process".
- `check` also went through all pairs at the end if one stream was cut short. It now looks only at that member's.

## What is left

- A silent member's gap is still a record for each pair, and not one for the group. Alerts and late returns go by pairs. So each of many dead members costs its 10,000 records, in turn.
- While a sealed member is listed by name, or a live one stays in a gap or skew, each of its pairs has a span a second.
- A member's backlog that comes after the others have gone on is swept once for each of its pairs, in paid turns.
- A pattern's member that returns long after its seal, with events of that time, still starts its pairs at once. Each reads about three chunks.
- While that history of 50 minutes is sent at full speed, the slowest `Flush` takes 1.6 s. I took it to be the backlog that waited for the silent member, which the test below refutes.
- The first 16 members of a pattern begin with all their pairs raised.

## An independent test

Nodes and load shared three cores, and each figure is one run.

**No violation was lost or hidden.** 151 random traces had 20 to 120 members, listed or by pattern, with gaps, restarts, late starts and deaths. Each was checked in four orders: by time, by process, in slabs, and with some members up to 30 s behind.
Every true overlap was reported and none lay in a clear span. Violations, their certainty and all clear time were those of the third release. 47 more traces had steps and wrong offsets, and gave the violations and clear time of a build with no leap and no merge.

| Found | Cause | Change |
|---|---|---|
| Those traces had gaps that the third release had not | A leap passed over the time in which the partner had closed, and the pair did not exist. | It stops where the partner leaves. |
| 300 of 10,000 members were sealed together, on three nodes with three shards. A live pair's violations stopped for the remaining 35 s, and a `Flush` took 4.5 s. | Their pairs were raised faster than they were run. A live pair that once missed its turn was then always behind older ones in the queue. | A sealed member's pairs are raised only while the queue is empty, and after those of live members. Violations were then at most 5 s late, and the slowest `Flush` took 1.1 s. |
| The blackbox check found 39 ms of skew that `check` did not | The cluster was wrong, and needlessly in doubt. A version of a rule began while one clock had only carried bounds. Those explain no early message, so one that was answered 24 s before came back. A unit test of it passes on the third release. | A dispute that its answer ended stays ended. |

The export alone did not show the last of these, even with a change of rules at that instant. It depends on where the new pair stands when it recalls disputes.

A limit on the queue's length would not do for the second: while any older pair is queued, the live one waits. The price is that a dead member's gap comes late while its rule is behind for another reason.

The blackbox check had excused any long span near a fault. It now requires that the span's first second was saved at least 2 s late, and that the span ends within a second of that saving. In one run of 158 long spans, the nearest were 2.065 s and 0.57 s.

| Trial | Result |
|---|---|
| Three nodes with three shards are killed for 15 s, while 1,000 members make 10,000 changes a second | All 4,649 true violations, no false proof and no doubt. Current within 5 s. |
| The same, with the rule reworded during the backlog | Twice all violations, and current within 10 s. **Once the change timed out, and 3M clear spans followed.** Violations were still 3 to 43 s late after 30 s, and could not be read back to be counted. |
| One of 10,000 pattern members is sealed by `max_silence`, on three nodes with three shards | Slowest `Flush` 46 ms, and a live pair's violations within 270 ms |
| Those 10,000 all join at once | Three times, slow for 5 to 10 s. **Once a `Flush` had not returned 35 s later,** with repeated elections and 3.3 GB a node. That began before any member died. |
| A retired pattern member of 10,000 returns with ten minutes of events | Slowest `Flush` 18 ms |
| A listed member of 10,000 stays retired | 10,000 gaps a second, and 0.39 cores where there were 0.32. Slowest `Flush` 37 ms. |
| The history of 2,000 members, with and without a silent one | Slowest `Flush` 1.3 to 1.5 s, and 1.3 s. So the silent member is not the cause. The merge takes a fifth of the CPU, mostly to read chunks back. |
| `check` on 120,000 events of 1,000 members, in two orders | 0.48 s and 0.44 s |

Both runs that fell behind are unexplained, and the third release was not tried under those loads. For the reworded rule, my guess is that backlogs came more than 3 s apart, so that all pairs were raised, as they always were before the merge.
Since backlogs are read back together, three more runs with a reworded rule were at most 3.2 s late for that rule, and 5.3 s for any. Four more joins of 10,000 at 2,000 changes a second all held, the last within 0.3 s and 850 MB.

Skew inside a partner's long gap was called `gap` only when a leap passed it. It [now always is](../bugs/reason-depends-on-leap.md).
