# Versions of the rules

## The problem

A change had to apply later than everything published in any shard. That took holds, exemptions and missed rules: eight methods of the old judge, and a protocol between shards.
Each shard now applies it from the stated time, or from just after its own newest mark, and says which. What was left to decide is how predicates get from one version to the next.

## Options

| Option | Why not |
|---|---|
| A new kernel for every rule at every change | Standing violations are repeated, and a `for: 1h` is never reached if a tower is added each half hour. |
| The old kernel keeps its edges, and a new one gets only those added | Kernels pile up with each change. |
| One kernel for a name, which knows all its versions | Every kernel would need two conditions and two epsilons at once. |
| **A kernel lasts as long as its condition** | Chosen |

| What changes | What happens |
|---|---|
| Nothing in the rule, or only `max_silence` or `fold` | It goes on. |
| Its topology, or a list with no pattern | It goes on. Edges and members get dates. |
| Its condition, `for`, epsilon, `refute` or `max_drift`; or the group of an `all` rule | It ends at the date. A new one begins with the states in force, and reports what stands again. |
| A `pairs` group with a pattern | A new one begins, but does not repeat what stands. Under `for`, the old one hands it the pairs whose stretches it has reported. |

The last row was to be done by dates too. But a member that lags may leave before the date and be heard of after it, so absences would come out of order. Patterns seldom change, and the price is that a stretch which is still too short begins again.

A short stretch that touches the date is `uncertain`, on both sides, unless the rule is new or dropped there. Its two parts may be long enough together.

A version is taken up only when some process reaches its date. Until then an earlier one replaces it, and it costs nothing.

## Order between versions

Both versions publish under one name, and the old one may be behind, or wait for a relay.

| Option | Why not |
|---|---|
| Hold the new verdicts back | They would need a place in the checkpoint, with no bound. |
| End the old version's waits at the date | Certainty would depend on batching. |
| The new version waits for the whole old one | One dead member stops the rule. |
| **Each member waits at the date until the old version is done with it** | Chosen for pairs. The later of a pair's two members always holds it. |

An `all` rule has one timeline, and waits as a whole. But dropping a dead member is a usual reason for a change. So it stops waiting once the old one has not moved for 6 s, and what that publishes afterwards is late if the names could clash.
Only its front waits. Holding its watermarks too would have put a pattern's 5 s for unknown members after the old version's, and made 10.

Generated histories with a change every 50 events found three faults of order:

| Fault | Now |
|---|---|
| An overtaken version compared its names with the next version only, and the one after had them | It compares with all that follow, which are kept for as long as it is. |
| A return that was heard of late lay before the new version's date, so both published that time: 10 of 150 histories | A return counts from the seat's beginning. |
| The old version's quiet spans waited for a sweep, and came after the new one's verdicts: 1 of about 300 | A member that reaches the end brings a sweep. |

An old version is kept for a minute after it ends, or until its time expires, for processes that have yet to report. `Position.Floor` then tells the shard what to refuse.

A member that first reported after the date had no window in the old version, so its mark never reached the end, and the new version held it for a minute.
No generated history had such a member. Three tests of nodes found it, since each changes the rules before anything is sent.

## No holds

The contract says: "A change of rules applies in each shard from the stated time, or from what that shard has already judged if that is later. The answer gives each shard's time."
The node asks each shard how far it has judged, and states the latest of those. Shard 0 raises that to its own progress as it commits, so one shard keeps the stated time exactly.

| Option | Why not |
|---|---|
| State a time a little ahead, so that all shards agree | The command would return before its rules apply, and a program that sends at once would be judged by the old ones. |
| Let the node alone date it, so that any judge gives the same date | One shard would no longer keep the stated time. The price is that a later release's judge cannot take over a change that only a dead node has applied. |
| Go on without a shard that is out of reach | The answer could not give its time. `--without-shard` stays. |

A rule that a missed change adds is no longer judged from its date, out of history, and the node's test of that now asks for the shard's own time. Holds are still read, since the fifth release's leaders write them.

## A million edges

`BenchmarkAddAMillionEdges` adds them among 100,000 new processes. Three runs each, on three cores of a machine with a load average of 50:

| | Longest step | All steps | Steps |
|---|---|---|---|
| Members seated at once, edges connected in steps | 551, 605, 705 ms | 1.1 to 1.2 s | 95 |
| Both in steps | 53, 57, 60 ms | 1.0 to 1.2 s | 217 |

Other rules go on between those steps. The changed rule's own edges stand at the date for that second.
