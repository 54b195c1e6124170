# Refusing what a rule cannot judge in time

A node refused frames once its judge was 1.5 s behind the log. Work that waited for a rule's credit did not count towards that, so a costly rule's events were acknowledged and [then late without bound](../bugs/late-under-load.md).

## The design

Each node asks all shards once a second which rules are slow. While one is, it asks four times as often how many events of each process wait for credit.
A process may then save as many past those that are judged as the judge has lately got through in 5 s. A frame that begins beyond gets `overloaded`.

| What could go wrong | Why it does not |
|---|---|
| The events that a verdict waits for are refused | The window counts from the predicate that has come furthest, in any shard. One that waits for the process, or for it as a relay, has no backlog. |
| Another rule is late for the costly one's sake | A process that any other rule reads has no window, nor has a request that includes one. |
| A refused sender is sealed | Its node puts a knock in the log, as for a full disk. A dead sender is refused nothing, and is sealed as ever. |
| Replicas differ | The question changes nothing in the judge. The answer decides only what reaches the log. |

## Options not taken

- **Refusing the whole shard.** One costly rule would stop all the others.
- **Going by the age of the oldest work.** At k times capacity, work that is 3 s old takes 3k s to finish.
- **A switch, or a limit in time.** A sender that was held back sends all that it has as soon as it is let in, and a frame's time is not known until it is decoded. Its seq is.
- **One frontier for the rule.** A hub's old backlog would have all its live neighbours refused.

The first version went on refusing after the rule was removed, since the senders' buffers held events from its time. A rule that has an end now refuses nothing.

A tester then found two faults of counts and `all` rules.

- **A refused member became a `gap`.** One member was read by a cheap rule and went on, so the others looked like slow clocks. An unmeasured or copied member of a count may now always catch up with the rest.
  To allow every member that undid the window: a quiet sender's one heartbeat after a refusal drew in the others' whole buffers. `TestAMemberThatACountWouldGoOnWithoutIsNeeded` shows it.
- **The window grew without bound,** to 69 s of work. Such a rule read all that was saved before it moved, and that leap passed for its pace. It now judges as it reads, and progress is spread over the time since the last.
  Verdicts then came within 7 s of being saved. `TestALeapIsNotTakenForThePace` shows it.

## Result and cost

Four SDK senders made five times what a rule could judge, on three nodes that shared five cores. With a window of 6 s, verdicts came 1 to 9 s after their events were saved, and 10 s once, at the onset. The window is now 5 s. An unrelated pair stayed within 0.2 s, and nobody was sealed under a `max_silence` of 5 s.

- Those senders' events wait in their own memory, and are lost with it. Once the SDK's buffer is full, that time is a `gap`. `Flush` and `send` may time out.
- The first refusal comes about 3 s into an overload. What is saved by then, or in one large request, may still be late.
- A count waits for a refused member, so a violation of its quieter members was up to 28 s late, until [it went on without](../bugs/count-waits-for-refused.md). One with unmeasured or copied members may be relieved little, and the Python client's large requests overshoot.
- A costly rule whose processes another rule reads is never relieved. Nor is one that has a change scheduled.

`TestWhatIsSavedIsJudgedInTimeAndTheJudgeStaysBusy`, `TestNothingIsRefusedThatAnyShardNeeds` and `TestOnlyTheProcessesOfARuleThatIsFarBehindAreRefused` show it.
