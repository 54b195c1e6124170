# Members that crashed together cost by their pairs

It was found by repeating the test of [restarts](restarts-in-a-group.md), with the 6,599 members starting again without having closed.
Three nodes with one shard shared six cores of an overloaded host. Another rule reported 55 of its 124 violations in the next 20 s, the latest after 6 s, and nodes took up to 0.94 GB.
Seven minutes later, with the senders gone, each node still used a core, and 1.8 to 2.9 GB. Before the fix for restarts, the first 20 s were alike: 75 of 124, and 0.86 GB.

Such a member's state is unknown from its last saved event to its return. That gap was stored for each of its pairs, 21 million in all.
The rule's account pays for raising them, and at most two million exist at once. Even so the shard fell behind its log, while its judge used about a third of a core. Whether it does on an idle host is not measured.

## The fix

The guest now lists the gap, and its pairs stay quiet. A reader cuts each pair's span at the gaps of its two members, and the member gets one span of its own, as for a [late close](late-closes-in-a-group.md).
The earlier plan was to end the guest's stint there. But the pairs do not end, and a list beside the stints needs none of their cases.

2,000 SDK members were killed and started again, beside three nodes on three shared cores. The default stream had 2,642 gaps for two million pairs. Both rules stayed within 0.3 s, and a node took 244 MB.

In a test, 300 members stored 134,910 verdicts. `TestAGapThatIsSummedUpGivesEachPairTheSameVerdicts` compares both forms on random logs. It found two mistakes:

- A pair that ended inside a gap ended with an empty `clear` span. An end that comes alone now takes the status of the moment before.
- Under `for`, a gap also puts a short stretch after it in doubt, and some of those came out `clear`. A pair that was raised in or just after a gap knew nothing of its length. It is now told of the troubles that adjoin its start.

**Cost.** A group's block has new flags, which earlier releases cannot read. They are written only once this judge is in charge.

## Other troubles

The list now has a reason for each entry, and an entry may still be going on. That covers an unknown state, a bad or lost clock, and a state without a field that every part of the condition needs.

- **A step** first gained nothing. The step is one cell, but the clock then stays off, and each envelope clashed. Nor is it skewed against every partner, since a host's processes step together.
  So a clock that a step has put over two epsilons out is listed as apart. A pair is skewed if just one side is, and those that are apart have an envelope of their own. A clock between one and two epsilons out may agree with either kind, and its pairs are raised.
  The differential test found `clear` for two such clocks that were 4.9 ms from each other: after a step, a range counts by its ends.
- **A seal** ends the guest's stint with a gap. Each pair used to leave a note of that gap, for a return with events from it. One note now stands for all, and is spelt out only at such a return.
  The first test's members all came back before their guests were dropped. With longer absences, a pair's verdicts went back in time if both its members had been sealed: the returning one got a new guest, whose pair with the sealed one looked quiet and unpublished.

A tester found two more mistakes, which no comparison of whole pairs' verdicts had covered.

- A trouble that went on at a member's close was never ended, so its pairs stayed uncertain after a healthy restart. `TestATroubleWithWhichAMemberClosesDoesNotOutliveItsRestart` shows it.
- While all clocks stand apart together, no member has a span of its own. A late member with a good clock then had skewed pairs, which readers of doubts were spared as already told. Such a member now raises its pairs. `TestAReaderOfDoubtsLearnsOfALateMemberAmongClocksThatHaveAllStepped` shows it.

A member that resends within a second of its seal may get no gap at all. None had been published, so its events are judged as usual.

Of 1,500 SDK members on one node with two cores, 400 stepped by 50 ms and back, and 400 more were sealed. Before, both rules were 30 s late, with 1.7 GB and two million spans. Now it is 1.2 s, 282 MB and 12,400.

`TestMembersInTroubleTogetherCostByTheirNumber` and `TestTroublesThatAreSummedUpGiveEachPairTheSameVerdicts` show it. **Cost.** `status` counts such a member as one uncertain predicate.

**Second opinion.** Five older tests now cover only the path that judges each pair, though none demanded a wrong answer. The default path's test counts verdicts, and not their delay. The comparison of the two paths leaves out clear time after a backdated return, and long lags after a late frame. Each was left out after it failed, and of 100 seeds a few still cite different violations across a seal's gap. Nothing checks those against true time.

## Doubts that depend on the partner

A drifting clock, a bad `offset`, or a missing field under `a.on && b.on && a.ch == b.ch` puts only some of a member's pairs in doubt. No exact summary of those is small: a clock that creeps past epsilon is borderline against every partner.

So a group gives up exactness once it is **swamped**, with more pairs raised or clashing than it has members. The member then gets a **blanket**, a trouble over all its quiet pairs. A matching pair is still raised and judged by itself, so this costs clear time, and no violation between clocks that agree.

- **Who is blamed.** Envelopes are kept in order of their distance from label time, or from the median if hardly any keep label time. One that clashes with those kept is blamed, unless it is within half of epsilon.
- **Messages.** An early one raises only the pair with its sender. A swamped group follows no chain between two clocks that are measured to be skewed.
- **A pair that matched on a stray clock** never dissolved, so such pairs piled up. It now ends with its `skew` span.

`TestABlanketHidesNoViolationAndClearsNoDoubt` and `TestABlanketHidesNoViolationAmongMessages` compare this with judging each pair. They found four mistakes:

- Emptying a blamed envelope let a raised pair take the clocks for agreed.
- A pair that was raised from under a blanket estimated its kept skew, as a new pair does. It now sweeps again from where both clocks were sharp.
- A blanket was lifted from its last clash on, by clocks of a round later. A path that had recovered meanwhile then hid kept skew.
- Good clocks were blamed when the cluster's time moved their labels apart, which hid a violation. Those still get their pairs.

Of 300 further logs with stray clocks, 6 differ, against 12 with no blankets. Two are the seal's, as above. Four have clear time where the pair keeps `skew`, and all have a path that has slowed. [Further logs](slow-drift-loses-skew.md) showed that such time can be falsely clear.

## Seals and returns

- A sealed guest is kept for ten minutes, or until its process is forgotten. A return begins its next stint.
- Events from the gap are read as any backlog. A pair gets its `late` predicate only when it is alerted, where each used to get two predicates at once.
- In a swamped group, a sealed member that is listed by name has a gap that goes on. A listed member's close and restart is a gap like a crash.
- A window of [arrears](group-backlog-raises-all-pairs.md) read back a chunk of every member in one step. It now takes a slice of the group at a time, and pays for distant chunks.

`TestSealedMembersBacklogsGiveEveryViolation` checks these against true time, and `TestSealedMembersBacklogsCostByTheirNumber` their cost.

| One node, and SDK members, on three cores | Before | After |
|---|---|---|
| 400 of 2,000 clocks are wrong, step or drift | Another rule 18 s late after 20 s, and 1.3 GB | Both rules within 0.5 s, and 322 MB |
| 400 of 2,000 are sealed, and return with 12 s of events | Another rule 15 s late after 16 s, and 2.3 GB | Both within 0.3 s, and 348 MB |

Those members sent a heartbeat every 250 ms. With 3,000 at the default rate, the return still held up the shard for 5 s, and for over 15 s on three nodes that were short of cores.

**What failed.** Each late predicate reads its partner's history back, a frame at a time. Charging that to the rule in full kept the other rule within 3 s, but the group never caught up: once it is behind, each new match reads history too. It was taken out.

**Cost.** In a swamped group, some pairs that were `clear` are `uncertain`: those of two stray clocks that agree, of a stray clock and a partner that leans its way, of a failing member whose partner makes the condition false, and of two sealed members that both return with their events. `check` stays exact, so it can find less doubt. A violation's alert can resolve as its pair ends in skew.

## What is left

Each of these still costs all of a member's pairs:

- A change of the rule while it is sealed, or a return to a gap that ended over ten minutes ago.
- The seal of a listed member that has never begun, or whose rule has a pattern too.
- A message from a fast clock, if the member is not measured or the sender is no member.
- An error that is not a missing field, or that lies under `||`.

`TestMembersThatAreSealedAtAChangeOfRuleCostByTheirNumber` shows the first, as an expected failure.

## In the new judge

[It](../decisions/pairs-in-the-new-judge.md) has one kind of trouble for every cause, so none of these costs by pairs in a group of over 64. `core/pairs` tests crashes, seals, a change of the rule during a seal, errors under `||` or of type, steps and messages from a fast clock.

## Ended by the new judge

`TestMembersInTroubleTogetherCostByTheirNumber`, in `core/pairs`, has the marked test's story as "seals at a change of the rule".
