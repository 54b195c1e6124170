# Members that crash together cost by their pairs (partly open)

It was found by repeating the test of [restarts](bug-restarts-in-a-group.md), with the 6,599 members starting again without having closed.
Three nodes with one shard shared six cores of an overloaded host. Another rule reported 55 of its 124 violations in the next 20 s, the latest after 6 s, and nodes took up to 0.94 GB.
Seven minutes later, with the senders gone, each node still used a core, and 1.8 to 2.9 GB. Before the fix for restarts, the first 20 s were alike: 75 of 124, and 0.86 GB.

Such a member's state is unknown from its last saved event to its return. That gap was stored for each of its pairs, 21 million in all.
The rule's account pays for raising them, and at most two million exist at once. Even so the shard fell behind its log, while its judge used about a third of a core. Whether it does on an idle host is not measured.

## The fix

The guest now lists the gap, and its pairs stay quiet. A reader cuts each pair's span at the gaps of its two members, and the member gets one span of its own, as for a [late close](bug-late-closes-in-a-group.md).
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

## What is left

Each of these still costs all of a member's pairs:

- An error that depends on the partner, as under `a.on && b.on && a.ch == b.ch`. To call all its pairs `error` would be cheap, but untrue of those whose partner is off.
- A clock that drifts, is wrong when it joins or when the rule changes, reports a bad `offset`, or steps by under two epsilons.
- The seal of a member that the rule lists by name, and a return within 5 s of falling silent or with events from the sealed time.
- A 33rd trouble while a partner is silent.

`TestMembersWhoseErrorsDependOnThePartnerCostByTheirNumber` shows the first, as an expected failure.

**Second opinion.** Five older tests now cover only the path that judges each pair, though none demanded a wrong answer. The default path's test counts verdicts, and not their delay. The comparison of the two paths leaves out clear time after a backdated return, and long lags after a late frame. Each was left out after it failed, and of 100 seeds a few still cite different violations across a seal's gap. Nothing checks those against true time.
