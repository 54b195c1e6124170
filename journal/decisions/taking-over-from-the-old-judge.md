# Taking a shard over from the old judge

## The problem

[A handover](handover.md) has the next judge open the last one's checkpoint, and rehearse the log from there. [The new judge](new-judge.md) shares no state with bc6d8532's,
whose part of a checkpoint is written by over a hundred functions in a dozen packages, with no lengths. Those packages are to be deleted.

## Options

| Option | Why not |
|---|---|
| Keep old shards on the old judge | The product would have two judges for good. |
| Have [the bridge](bridge.md) write something simpler | It is a released program, and cannot change. |
| Judge all the kept history again | An hour of the model load is 4 billion events. |
| Begin a fixed time back, and call the rest a `gap` | A member that is silent at the upgrade would lose its backlog's violations. |
| Find each predicate's end in the verdict log | A standing violation has no recent verdict, so the log must be read back until every predicate is seen. That needs a second account of who is in which group. |
| **Read how far each predicate had come, and judge again from there** | Chosen. |

The first three were rejected on paper.

## The design

1. `shard/released` walks the old format, and keeps little: each process's runs, stints, contests and open early messages, the tombstones, and a *task* for each predicate with time left.
   What it passes over is written as shapes such as `[s 2 [2] [9]]`, so it takes about 950 lines.
2. The engine begins anew. Each process joins at a chunk of its history, from its earliest task less two reaches and the rule's `for`. So a silent member costs only its partners' history.
3. A seam drops what is done with. Violations within a reach of a task are compared one by one with the saved verdicts, since two judges date them a little apart. Spans are cut where the old ones end.
4. The engine and that seam stand for the old judge at its checkpoint. The rehearsal and the handover then run unchanged, and all of it follows from the checkpoint alone, so heirs agree.

**What cannot be judged is refused or is a gap.** A newcomer to a rule, with events from before the engine has everyone's, is refused. If the old judge saved one since its checkpoint, the rehearsal asks for a newer
checkpoint, and failing that publishes lost time. The first version refused every process so, and the archives' relay, which no rule reads, showed that to be wrong.

**The bridge is preferred where only the old judge can repeat itself:** after a change of rules or a summed batch that no checkpoint has. Two judges never give a large verdict the same bytes, so the rehearsal's own findings no longer help there.

## Checks

**The reader** was called at every checkpoint of the old judge's own tests, and at one tick in a hundred: over 150,000 checkpoints. Each process's position was compared with the judge's, and each frontier with the tasks.
One shape was wrong, an accusation's, and only one test reached it. Coverage then showed eight short branches of the format that no test writes. Those were compared by reading.

**The takeover** is played on the real bc6d8532 (`inherit_test.go`): nine kinds of rule, with pauses, deaths, ends, changes of rules and 2 s of retention, cut at a random checkpoint.
Its verdicts are compared with each judge's alone, and those of rules over all with the true times. Of 60 seeds for seven kinds, 24 for a group of 20 and 4 for one of 66, these faults came:

| Fault | Cause |
|---|---|
| Ended pairs were published again | Their verdicts had expired, and another pair of the rule had made the engine begin early. A predicate with no task is now done with. |
| A count had verdicts for groups that never were | Members joined one by one, where their kept events began. Each now joins with a gap. |
| Holes before a gap | The old judge had decided a span, and let its events expire, before publishing it. The seam now publishes that span. |
| A count lost late violations | The old judge kept the time that it owed a lagging member outside its predicates. |
| A member's clear spans were dropped for minutes | One that has left counts as published for all time, and the new judge forgets an absence once that has expired. This was in the fence for any handover. |
| A pair lost whole seconds | The new judge sums up quiet pairs even in small groups, and those were cut by their members. |
| A seal's mark was lost | A rehearsal gives up on nobody, and the process was back before the handover. See below. |
| A late violation came out of order | Its group had ended, and that group's verdicts had expired. |

A gap for every hole at the seam was tried, and undone: the fence does not follow a pair through a group's spans, so it filled time that was published.

**The log does not say whom a judge gave up on.** But once another incarnation begins, the last can save no more, so a rehearsal then marks it as having left if it was silent for `max_silence`.
Both judges date that alike, by its last event. The engine is not told, so no verdict changes. A second case showed only in the new test: a return between the handover and its first tick. So the heir patrols at the handover.
Reading the seals from the saved verdicts was rejected on paper, since only a pattern's group shows them. The takeover stories now also demand each of the old judge's marks, where nothing expires.

**Only real clusters showed the worst fault.** The first tick came before the engine's first step, so a pattern's standing violation was ended and reported again.
The upgrades from the fourth release failed in 6 runs of 12 before the fix, and in none of 12 after it.

**Under load,** `verify --upgrade-from` bc6d8532 held every promise that it tested: in turn, all at once, and on five nodes with three shards. The slowest violation took 0.28 s.
bc6d8532's own `verify --upgrade-to` reports P1 as broken, since it refuses the new exports' `doubt.clock`. Hence the new flag.
With 600 towers at 2,000 changes a second, opening a checkpoint took 0.62 s and catching up 0.22 s, in one run on four busy cores. The model load was not upgraded under `verify`.

**The last old node answered `/v1/verdicts` with 500,** "malformed data". After the handover it only stores the log, and reads pages of verdicts from its peers. Their records had two new marks, for
`reported` and for a sum's total. The old reader takes either for a state of 8 GiB, and so always fails, before it gives out that verdict or moves a cursor past it. So nothing was wrong or lost.
`late` was suspected too, but follows from the rule's name. A query now says that it reads the marks, and one that does not gets none. It gets `declared`, and not `measured`, which claims more than an offset shows.
A 503 was rejected on paper, since a reader with that one address would wait until the upgrade ended.

## Prices

- Since the old judge's last checkpoint, marks go by `max_silence`. So a process that restarted after that long has one, even if the old judge had yet to seal it.
  One that it sealed sooner, to let history expire, and that returned before the handover, has none. Saved verdicts stand, and a backtest takes that member's state for unknown until its return.
- A standing violation is reported once more if its verdict has expired, and its kept events begin just where it was judged to.
- The first two releases kept only their newest rules. Rules that are the same in those stand in, and the rest of that time is lost time.
- [A change of rules holds no shard any more](versions-of-the-rules.md), so its date is not in its entry. [The next tick records it](../bugs/shard-waits-for-old-node.md), but not in a shard that the old judge still has.

## Tests with a new right answer

| Test | Sentence of SPEC.md, section 12 |
|---|---|
| A dispute that is open at an upgrade ends only with a restart, and no longer on a timely message | "Nothing is remembered for a pair", and "the cure: have it measured, or restart it" |
| A sealed member's outage from before an upgrade is refused, and not searched | "An event that can no longer be judged, such as one from before a seal ... may be refused" |
| Two upgraded nodes wait for a dead one after any change of rules | "A change of rules applies in each shard from the stated time, or from what that shard has already judged" |
